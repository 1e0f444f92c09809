# Tests on a starved machine

CI failed on a host that stole about 60% of its CPU: in `BenchTest`, and in a network test of `node` that its output did not name.
A model imitated that on six cores. It ran the tests beside busy loops, and stopped their processes for 50 ms to 1.5 s, for over a third of the time.

## What failed

| Test | Cause | Change |
|---|---|---|
| `CallersMemoryTest.unreadShortRepliesAreCutOff`, in four runs of four | It had 60 s for millions of replies, and went on after the node had cut a caller off. This is the likeliest cause of CI's failure | It stops at the first cut, and each wait for room has a limit of 30 s. The whole has 15 minutes. It keeps its connections talking, since a close for silence would also have passed |
| `BadFramesTest.aNodeStopsReadingFromAClientThatKeepsNoBound`, in three of four | The fake node copied its list of up to 1.8 million names at each read | It appends |
| 134 runs of tests in `node` | [The machine's ports ran out](bugs/port-blocks-run-out.md) | A process gives old blocks back |
| `bench --day crash` | [Late ticks raise right flags](bugs/late-ticks-fail-the-benchmark.md) | It allows for them if the run was late |
| `BenchTest.killingTheLeadersSiteLosesAndDoublesNothing`, on three routes of five | The readings of each second showed no change of leader | A run with an outage also waits for a leader before and after, and reads it |
| `CheckIT` | [The checker's own stall](bugs/checker-blames-its-own-stall.md) | It counts only the time in which it ran |
| `ActionsApiTest`, `HeldRequestTest` | A node that has stalled rightly answers 503 | The fixture sends again after those two messages, and no other |
| `ConsoleMarksTest.sixWindowsAtOneNodeCanRead` | The sixth page had 5 s to load, which is mostly the browser's own work | Only the read has 5 s, counted in steps of 50 ms. With its bug put back, the test still fails |
| The Python client's test of a failing site | A paused node answered. Either it had not stopped yet, or the imitation's own signal woke it: we did not tell which | The test waits until the nodes have stopped |

## What reading found

- A client leaves a node that is silent for 30 ms. Tests that need a call to be at home now start the other site only once it is there.
- Tests of an answer's age compared it with a constant. They now compare it with the time that they measured.
- No code can keep a bound in real time without a core. `Stalls` notes when a sleeping thread woke 20 ms late, or the host stole as much of a core. The tests of the 5 s in which a dead FIX session is flagged leave that time out.
  `RollingRestartIT` accepts a marked stale answer within a second of a stall. So on a host that stalls all the time it checks only the fills and the stream, and the simulator's `RollingRestartTest` alone checks freshness.
- An idle FIX session keeps its connection and its lease with about a second to spare. `IdleSessionTest` checks that on simulated time. `SilenceTest` excuses a flag or a disconnection once stalls add up to half a second, and its venues go on answering probes until a flag has ended.
- `FirmOrderTest` gave a live shard the one second that was meant for a dead one. It now sends again while the live shard's outcome is unknown.
- The test of the console's rest after one slow read assumed that the read before took under 300 ms. It now has a clock of its own.

## What a review tightened

- `HeldRequestTest` resent on the same connection, and so passed with a planted bug that turned away every connection that was opened early. It now starts again with new connections, and fails with that bug.
- `RollingRestartIT` would have passed on a stalling host although a site stayed stale for good. It now waits for a fresh answer at each site.
- `TakingUpTest` would have accepted a passing flag for a venue that never logs on. The flag must again stand after 6 s.

## What is left

Commands and many tests still have fixed timeouts, and a stall of several seconds will fail them. `BenchTest` gives its parts 8 s to connect.

`RollingRestartIT` passed with all its processes stopped together. It then failed with no stops, on six shared cores of a machine at a load average of about 50, with marked ages of up to 442 ms.
They came as a node started, and as the lead was handed to it, [as they have before](bugs/rolling-restart-on-a-starved-machine.md). `Stalls` saw no stall then. It can't see a busy node's wait for a shared core or disk, which is the likely cause and was not proved.
`LongCallTest` still races a fill against a long call. The ledger's tests of colliding names, splits and mergers used under a quarter of their timeouts when starved, and are unchanged.

## The benchmark's first Logon

On a busy machine `BenchTest.killingTheLeadersSiteLosesAndDoublesNothing` failed by FIX, as both sessions of one site had "skipped 1 message, from 1".
The benchmark's venue had used number 1 for a Logon of which the cluster had no record, logged on with 2, and gap-filled 1. The flag was right. The test's log does not show why that Logon failed.

The venue now uses a number only once its Logon is written. That covers a node that dies or hangs up before the TLS handshake ends. Against a server that reset the first connection, the next Logon had number 2 before the change, and has 1 now.

A first Logon that is written and never answered can still fail the test. We did not make the venue begin at 1 again then. By a model's reading, if the node saved that Logon and died, a second number 1 opens `reset-COMPID`, where number 2 is accounted for. The venue can't tell the two cases apart.

## A child asked a parent's node that lacked the history

`ForkFilesIT.aParentThatLostTheirSharedPastDoesNotAnswerForIt` failed once in CI. After the parent's recovery only c1 has the early history, and c2 asked a1, which rightly refused. We infer that c2 had not yet reconnected to c1.
The test now asks again after that one refusal, and requires the same answer.
