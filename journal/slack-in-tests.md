# Taking real time out of the socket tests

## The problem

Most of the 522 socket tests check a figure or a message, but they ran on nodes with the deadlines of production: an election after 82 ms, and a refusal after 250 ms out of touch.
Any stall changed the reply. Repairs of single tests had not converged, and two builds of four were refused for one unsteady test each.

## Options

| Option | Verdict |
|---|---|
| Multiply every deadline by twenty | There are about 150 timing constants, and many are pauses and heartbeats. A test that waits for a timeout would take 40 s, and the ledger's constants decide replicated state |
| Slow the processes' clocks | It keeps every relation between deadlines, but slows every heartbeat and every test's wait too |
| Lengthen the 250 ms for which a price is fresh | A setting that lets an old price pass as fresh must not exist in the product |
| **Add a fixed slack to the deadlines by which a peer, a disk or a link counts as failed** | Chosen. It keeps the order of those deadlines, adds the same two seconds to a long one as to a short one, and touches no replicated state |

`Timing.SLACK_NS` comes from the environment, so the processes that a test starts inherit it. The first election of a new cluster does not wait for it.

The tests that depend on when nodes react keep the deadlines of production, under the tag `realtime`. So do `node` and `transport`, whose tests are mostly about silence.
The FIX session's lease of 4.25 s is a rule of the ledger, so a stall of over a second can still raise a true flag in a test.

## What was measured

Both runs were at the lowest priority, beside eight builds, at a load average of 130 to 165 on 32 cores.

| Run | Failures |
|---|---|
| All seven modules, with no slack | Two. `DarkDropCopyIT` saw its flag after 5.4 s, where 5 s is promised. `WitnessesIT` found a bug, below |
| `gateway`, `fix`, `node`, `transport` and `harness`, with slack | One. `ConsoleTest` ran a stress once, and its rows were rightly stale. It now asks again |

We had expected many more failures without slack. So these two runs do not show a gain: the gain rests on the causes of earlier failures, which were elections and nodes out of touch.

## A bug that an unsteady test had found

`WitnessesIT` asked about the past of a shard that had been recovered, at a node that was out of touch for a moment. The reply said only `out_of_touch`.
A client kept one reason for each shard, and preferred that one to `recovered`. `reshard` and a forked shard's questions to its parent both look for `recovered`. The recovery now comes first (`SeenTest`).

## Review (by a model)

Slack can empty a test that waits a fixed time to see that something does not happen. Two such tests are now tagged `realtime`. `OwnNodeTest` waits 500 ms for a copy that, with slack, could not come for two seconds.
`ReplacedHostTest` gives a cut-off machine four seconds to reconnect, and with slack a dead connection lasts five. No asserted deadline was changed. The waits in `node` now give up after 60 s and not 30, which no test uses as a deadline.
