# From a start, or an outage, to fresh answers

## The problem

Under load, a node that started cold or returned after 90 s took 15 to 17 s to be fresh, and stayed slow for seconds. A node's first snapshot made
answers stale. The aim is 6 s. A return can reach it at half of the peak, and a start does not.

All figures are from three sites of 8-core AMD EPYC virtual machines, 3 and 35 ms apart with 0.1% loss, under `bench --seed 7311`. Each is
one run, and the machines' speeds differ.

## Where the time went

A follower was killed at `--scale 0.5` and started 90 s later. It was not fresh after 28 s.

| Step | Took | Bound by |
|---|---|---|
| Touching the heap | 3 s; 0.1 s just after a kill | The host, which takes back a virtual machine's free memory |
| The JVM, the journal and TLS | 3 s | Loading classes. Nearly half of the main thread's samples were in setting up TLS |
| Fetching a snapshot of 55 MB | 1.8 s | The link |
| Loading it | 2.6 s | The ledger's thread, and then the workers |
| Replaying the journal after it | 6 s | The ledger's thread, at about a million inputs a second |
| Valuing every account, and catching up again | Over 10 s | Workers that ran code not yet optimized |

The optimizing compiler used two cores throughout: 75 s of compiling in the first 30. One method took it over a second, and was compiled four
times, as each branch that is taken for the first time throws the compiled code away.

## The compiler

Each row is a new cluster at `--scale 0.5`, whose first snapshot under fills comes after about 25 s. Waits are the worst second's p99 from fill to
answer at the leader's site.

| Options | Wait in seconds 1 to 9 | Wait at the first snapshot | Stale answers after 10 s | Leader's cores | A follower killed and started is ready in |
|---|---|---|---|---|---|
| The JVM's own | 7,176 ms | 840 ms | 3,630 | 3.2 | 17.5 s |
| Less inlining (chosen) | 741 | 725 | 1,190 | 3.0 | 10.0 s |
| That, and compilers at a low priority | 252 | 573 | 980 | 3.1 | |
| That, and no traps for untaken branches | 186 | 676 | 80 | 3.5 | |
| No optimizing compiler | | | | | 13.1 s, and it kept falling behind |

The third and fourth rows each add to the second. A low priority makes the JVM print a warning for any user but root. Doing without traps costs a sixth more
CPU for ever, and the limit at peak is CPU.

## The first snapshot

[Garbage](garbage.md#a-heap-that-shrank) guessed at code that runs for the first time, and a flight recording confirms it. In the three seconds of a follower's
first snapshot, 54 compiled methods were thrown away and the compiler worked for 6.3 s. In the 20 s before, it was 0 to 4 methods a second. Among them was the
booking of a fill, twice, at the branches that copy a frozen account. The only pause of the collector in those seconds took 12 ms.

So a process's first fills now bring a snapshot that is thrown away. In the first real one after that, the optimizing compiler worked for 0.42 s on 64 methods (at `--scale 1`), where it had taken
1.48 s on 150 (at 0.5). A second snapshot takes 0.1 to 0.2 s. The waits varied too much between runs to show a gain.

## Smaller causes

- Netty read the node's key with Bouncy Castle, whose signed jars are checked as they load, and stretched an empty password for each key store in memory.
- A returning node's two links came up 0.7 s apart. The leader took that for a lasting detour, handed over to the far site and took the shard back, and
  fills waited 0.8 s. It now overlooks a detour while a follower is far behind.
- A node that loaded a peer's snapshot grew its heap by 600 MB to hold the old ledger beside the new, with a second's worth of pauses at a time. It now asks for a
  collection as it drops the old one.

## Where it stands

At `3015d7f7` and `--scale 0.5`, site B's node was frozen for 90 s. Later it was killed and started at once, and a second after it was ready, A's was killed.

| | Link or JVM | Fetching | Loading and replaying | First valuation, and catching up | Serving after |
|---|---|---|---|---|---|
| After 90 s frozen | 0.3 s | 1.8 | 6.0 | 4.4 | 12.5 s, and ready with the fill index after 15.9 |
| Killed and started | 2.6 | | 4.4 | 6.2 | 13.2 s |

A's loss then stopped acknowledgements for 0.22 to 0.42 s. B and C had 9,700 stale answers in the next two seconds, and A's clients 20,000 in six.
B's first snapshot as leader came with 2,000 stale answers at B and C, and waits of up to 0.6 s. Nodes stayed at 3.8 GiB, at `--scale 1` too.

Two runs at `--scale 1`, with half of the fills and a third of the ticks, took 13.5 and 14.5 s after 75 s frozen, and 19.9 and 22.5 s from a start. B's clock
had drifted to about 0.1 s fast in those, which showed a fault that [has since been mended](freshness.md#choices). Ten seconds after A was lost, its vote on the time lapsed, and C took on B's error and a
round trip more. C then flagged many late ticks, and its reads and fills waited until the run ended, 8 s later. I blamed the pair, which forms at the same moment. With the pair at 4 s, the stall stayed at 10.
With B's clock 7 ms fast, A's clients still had 600 to 27,000 stale answers in each second from that moment on.

## The limit

A trace at `--scale 0.6` gave these steps. The ledger's thread replays 20 MB/s, which is 1.7 million fills and their epochs, and it is busy throughout.

| Step | Took, s | Bound by |
|---|---|---|
| The JVM and the journal; or the link, and fetching 67 MB | 1.5; 1.7 | Loading classes; the link |
| Loading the snapshot | 1.6 to 2.3 | Code not yet compiled, and the loader's thread, which also prepares journal segments |
| Replaying up to 128 MiB, and what arrives meanwhile | 0 to 6.5 | One thread |
| The first valuation | 1.5 to 3 | The workers, and the compiler |
| The first sweep, and 250 ms of fresh prices | 0.8 | The workers |

Even with nothing to replay that is about 6 s, so the aim needs a replay on several threads, or a snapshot that holds the engine's state. Three small changes were made:

- The first valuation starts with the replay, and the ledger's thread may run ahead of the workers by a 512th of the heap. By the figures above it saves about 1 s and not 3,
  since the seven workers and the compiler then take that thread's core. With a replay of over 100 MB, a frozen node served after 9.2 s, and a killed one after 14.4.
- Epochs are skipped from 500 ms and 200 entries behind what the workers have applied. It was 1,000 entries behind what they had been given.
- A node invited clients as soon as it stopped skipping, and its first sweep then gave them stale answers. It now waits as it does after a start.

At first the valuation and the rehearsal began with any ledger. After a long absence they ran on the one from the node's own disk, and the peer's snapshot then took 4.1 s to load, where it now
takes 0.9. They wait until the log has caught up. Together, at `--scale 0.5` and in one run each:

| | Serving after |
|---|---|
| A site was cut off for 90 s | 4.3 s |
| Killed, and started at once | 9.0, 11.2 and 11.3 s |
| Killed, and started after 60 s | 12.3 s, of which 2.8 went before the replica was made |

The rehearsal may cost a start about 1.5 s: the second row's 11.2 s was 9.7 in a run without it. With it, a restarted leader's first snapshot gave 11 stale answers at its site, and without it 68,000.

## At the whole peak

With 0.4.0's engine a follower that was killed at `--scale 1` first served after 21 s, of which 1.2 were pauses that grew the heap. Its threads had used 110 s of CPU by then, and every core was busy.

| Step | Limit from the job | Measured alone, cold; warm | In a node |
|---|---|---|---|
| The JVM, and checking the snapshot and journal | 0.3 s for 230 MB from the page cache | | 1.1 to 1.8 s. Touching the heap adds 2 to 4 s if the host has taken it back |
| Loading 102 MB and 9 million lots | 0.2 s at 100 ns a lot on seven cores | 1.4; 0.5 | 2.0 to 2.6 |
| Replaying half an interval and what arrives, 7 million fills | 0.9 s at 120 ns | 2.3 to 3 for 4.6 million fills | 4 to 6 |
| The first valuation | 0.4 s at 300 ns a lot | 2.5; 1.4 | 1.9 to 2.5 |
| Catching up again, cold epochs, and 250 ms of fresh prices | 0.3 | | 1.3 to 1.4 |

The limit is about 2 s, but only for compiled code. The compilers take 14 to 20 s of CPU in a start, and the links, prices and clients another 10 or so. The replay is one thread's, which then waits
for a core a third of the time.

| Change | By itself |
|---|---|
| Value all accounts in one task, by underlying, with lists and holders sized once | CPU in `EngineBench`: 6.8 to 8.7 s, against 8.8 to 9.3 for 0.3.0. Cold, it gained nothing. A start allocates 0.8 GB less |
| Value as the replay ends, and one worker's share as it begins | Served after 10.5, 12.4, 12.4 and 13.3 s, against 11.9, 13.1, 14.9 and 15.6, taking turns on two nodes |

I expected the first to gain threefold, as each list is then fetched once. But the waits move to the accounts' tables, and the rest of the profile is flat. Cold, seven workers took twice the CPU of warm
ones. I infer that they contend for the profiling counters, and the second change lets one worker run that code first.

All three nodes were killed together once with both changes. One served after 8.6 s. The others' hosts took 7% of their CPU: one served after 16 s, and the other had fallen too far behind in earlier
restarts to serve within 28. So the aim of 6 s is missed twofold, and a node on a slow host barely catches up.

These were timed on a ledger alone, from a snapshot and 64 MiB of journal, one run each. It took 6.2 s with none of them.

| Tried | Took, s |
|---|---|
| Up to nine compiler threads; lower thresholds; less time in profiled code | 5.8 to 6.1 |
| No tiers; no optimizing compiler | 7.2; 7.5 |
| A start-up cache with profiles of that very run; the same, valuing during the replay | 5.9; 4.7. It would need a rehearsal as large as the book |
| Valuing a sample of accounts at intervals in the replay | 6.9 to 7.6, against 7.1 beside it |

## Before the ledger

These are restarts of an empty node with TLS, one FIX session and a heap of 3.5 GB, on four cores of a virtual machine whose host takes free memory back. The figure is the time until `/readyz` says yes, in three runs each, taking turns.

| Touching the heap | Ready after, s |
|---|---|
| `AlwaysPreTouch` | 6.3, 5.8, 6.8 |
| Not at all | 3.9, 3.1, 3.9 |
| `madvise(MADV_POPULATE_WRITE)` on a thread, 4 MiB at a time | 2.6, 5.0, 6.1 |
| An atomic addition of zero to each page, on a thread (chosen) | 3.4, 5.0, 3.2 |

I expected `madvise` to win, as it can't crash. But when the host is slow to give memory, the node listened only once it had finished. I infer that each of the JVM's own calls to map memory waits for the lock that it holds. A plain page fault takes no such lock.
The price is that the node writes to its own heap by address, so it does that only for G1 on JDK 25, with a heap that can't shrink.

Loading Netty and TLS beside the configuration, and building the FIX gateway's TLS context without Bouncy Castle, together took 2.9, 2.6 and 3.3 s to 2.2, 2.6 and 2.5. The gateways already started beside the ledger's load.

A node now logs its steps. With the engine of 0.5.0, one that was killed at scale 1 and started 20 s later listened after 2.5 s. Counted from when it opened its folder, it had a peer's snapshot after 4.0 s, had loaded it at 5.5, replayed the journal at 8.8,
valued every account at 13.5, and served at 14.5. So the aim of 5 s is missed, and most of the time is in the ledger.

## With the sheet engine

A follower with the whole book was restarted on four cores, with three workers and no traffic. Its snapshot had 185 MB, of which 73 are the fingerprints of dated opening rows. Times are from opening its folder.

| | Loaded, s | Replayed | Valued | Serving |
|---|---|---|---|---|
| Before, one run | 3.2 | 8.4 | 10.8 | 11.0 |
| With the first three changes below and the [new heap options](garbage.md#short-pauses), three runs | 3.5 to 3.6 | 5.3 to 5.5 | 8.4 to 8.8 | 8.7 to 9.0 |

| Change | Result |
|---|---|
| The rehearsal of a snapshot takes 4,096 accounts | Kept. The whole one ran during the replay, and held the replay's queue to 64 KiB. It saves 0.4 s of the `snapshots` thread's CPU. Its share of the time was not measured apart |
| Building the engine reads its memory ahead, and sizes the index first | Kept. Probing the index fell from 9% of the workers' samples to 5%, counting the reads ahead |
| No worker builds its engine before the replay | Not kept: `prototypes/no-first-worker.patch`. It was never timed apart, and eight workers that all start cold used three times the CPU of three. It also moves a seed of `NarrowLinkTest` onto the bug that its second test records. `prototypes/hold-after-loss.patch` tried to fix that bug, and failed 11 seeds of 70 where 2 had failed |
| A start-up cache without linked classes, which the JVM accepts beside the Vector API | It supplied 5,590 of 8,142 classes, but hardly any lambdas. The node served after 8.7 s, as it did without |
| No rehearsal of a crash | 8.9 s against 9.0 |

`prototypes/restart-steps.py` restarts a follower under the whole peak. These runs are on 32 Zen 3 cores that three nodes and the load share, with all three changes. The JVM listened after 2.2 to 2.5 s in each.

| | From the start to serving, s | Loading | Replay | Valuation | Workers' CPU, s |
|---|---|---|---|---|---|
| Started at once, twice | 12.2; 14.9 | 2.8; 2.4 | 2.9; 8.0 | 3.7; 1.7 | 20; 24 |
| With no rehearsal of a crash | 12.0 | 2.4 | 1.5 | 4.2 | 31 |
| Every engine built before the replay, twice | 17.5; 15.3 | 2.5; 2.3 | 11.1; 10.2 | 1.4; 0.5 | 39; 36 |
| Started after 25 s, twice | 11.6; over 20 | 2.1, after 2.6 to fetch | 1.9 | 2.9 | 21; 27 |

So the aim of 5 s is missed by a wide margin. The replay's length depends on how long ago the last snapshot was. On that processor the `ledger` thread takes 330 ns for a fill, so it replays only about five times as fast as the peak arrives.
The compilers used 14 to 29 s of CPU in most of these starts. Five seconds would need both a shorter replay and code that is compiled ahead of time.

## The rules for catching up

A snapshot comes after each 128 MiB of journal, where an entry counts 1 KiB more than its size. The log since the latest snapshot stays in memory, and a replica that is further behind
fetches the snapshot file. One that is 500 ms and 200 entries behind skips the valuation of epochs until it has caught up. It invites clients again
once it has been fresh for 250 ms. After a start, the workers value their accounts as the replay ends. A process's first fills bring a partial snapshot that is thrown away, so that its first real one runs compiled code.
For the same reason, a node with four cores or more takes a small made-up book through a crash as it starts.

## Not built

| Idea | Why not |
|---|---|
| A new snapshot for the node that returns, so that it replays less | By the figures above, writing one takes about as long as replaying half an interval |
| Snapshots twice as often | It would halve the replay, and double the spikes in every node's waits |
| A snapshot that holds the engine | The engine is about 0.9 GB, and would be written every 22 s to save 2 s |
| Replay on all workers | They already book the fills. What is left judges identities and marks in order |
| Loading a snapshot while it is fetched | It would save up to 2 s. But the old ledger would have to go before the new one is known to be whole |
| Method profiles in the start-up cache; a rehearsal before any input | [Neither](interface-timings.md#the-start-up-cache) showed [a gain](failover.md) |
