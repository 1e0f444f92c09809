# Checking the promises from outside

## The problem

The simulator runs the replica, but not the threads, sockets, Java client or gateway, and only one shard. The benchmark
runs all of those, but checks mostly the final state. Neither would notice a client that goes back during a failover, or
an HTTP answer that is wrongly fresh. The missing check had to run for 25 minutes beside peak load, on hosts where it
controls no fault and its processes can't talk to each other.

## Options

These were weighed by argument. Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| How to judge | Log every call and search for a legal order afterwards | The tags already name the order, so there is nothing to search. A log grows, and reports late |
| | Ask the product's own recomputation | It reads the same journal, so a lost fill is lost in both. Kept only as a sample |
| | Accounts whose value spells out their fills and tick, judged on arrival | Chosen. It costs an account for every 24 fills, and exercises only long stock: the benchmark covers the other rules |
| Where clients run | A process at each site | Needs synchronised clocks, and a merge afterwards |
| | One process, with clients pinned to each site | Chosen. One clock orders every call |
| What is fresh | Keep the time at which each tick was sent | A lagging feed would then excuse itself |
| | Ticks are a function of time, and a line may fail to carry them | Chosen. It needs no memory either |

An age is judged as of the call's start. The promise holds at its end, but a checker that is descheduled before it looks
would blame the product. For the Java client the end counts too, less 500 ms, which still covers the longer pauses.

## What the checker judges

The simulator and the checker judge answers the same way. A probe account's n-th fill buys 3^n units of a stock that is
worth 1 and charged in full, so its requirement, in base 3, counts each fill. It also holds one share whose n-th price ends
in n, so its equity names the tick. Nothing is taken from the product's own account of itself.

| Promise | Is broken if |
|---|---|
| Saved | An answer lacks a fill that was acknowledged at or before its tag, or counts one twice; a repeat is called `saved`; an altered repeat is not called `conflict` |
| Exact | An answer is not the value of fills and a tick that were sent; answers from any sites don't fit one journal; a node's recomputation differs |
| Ordered | A client sees an older tag or misses its own fill, as it moves between sites and between Java and HTTP; a read with no token, or the token of an acknowledgement or a repeat, misses what anyone had been told |
| Fresh | An answer that is not stale lacks a tick published over 250 ms before, or understates its age by over 20 ms; a heartbeat is fresh while a feed is silent |
| Minority | A site acknowledges a fill, or answers a read with no token, wholly within a partition |
| Honest | An answer, an export, the list of doubts or the stream lacks a staged doubt at a tag where it was open, or has it elsewhere; a bystander is flagged; a flag has no reason, or one about another's instrument or feed |
| Stream | A change is repeated or out of order, or a crossing that any client saw is missed with no `gap` |
| Heals | Some node is not acknowledging and fresh within `--patience` (60 s) of a fault's end, or during a fault that it should outlast |
| Sound | A valid call fails other than as unavailable, or a local node ends by itself |

Fills come out of order, at two sites at once, and again much later. Two in five have text ids. Two of the checker's three feeds die, lag, skip,
repeat, or lose and delay ticks while vouching by the clock, in spells of 1.5 s, at some sites or all. A tick that was kept
back counts from when every site has it. Subscribers stall, hang up and resume elsewhere, and clients vanish with
calls in flight. Ages are judged as of a call's start, or for the Java client 500 ms before its end if that is later. The
ages of server-sent events are not judged.

Doubts are staged all along, each on an instrument and accounts of its own in every shard: an undefined instrument, a bust
before its trade, a rejected report, an altered repeat, a fill far from the mark, an interrupted load, a fill from before an opening with no cut-off, a jump that is confirmed, a misprint, a missed
expiry and a wrong feed. Each has a bystander, which holds the same instrument or is flat in it. One of each kind that makes
answers incomplete stays open through every fault and the cold start.

A run ends with a cold start, after which it reads every probe account at every site and sends every fill again. The seed picks the load's route:
numbered, text ids, HTTP or FIX. Gaps of 100 ms or more in acknowledgements and in fresh answers are measured by a call to every node each 10 ms.

## The faults

| `--faults` | Does |
|---|---|
| `kill`, `pause`, `kill_all`, `rolling_restart` | SIGKILL or SIGSTOP to one node; SIGKILL to all; SIGTERM to each site in turn |
| `overload` | Lets one node run only in short slices, so that it serves while it lags |
| `partition`, `one_way`, `partial`, `flapping` | Cuts a site off, wholly, in one direction, from one other site, or repeatedly. During `partial` all three must serve |
| `empty_disk`, `old_backup`, `torn_tail`, `journal_bit`, `snapshot_bit`, `index_bit`, `index_lost` | Kills a node and damages its files |
| `restart_in_the_dark` | Restarts a node just as another site is cut off, too soon for a pair |
| `second_fault_in_the_dark` | Cuts a site off, and then restarts nodes at the others in turn, with any disk. Both sites must serve again each time |
| `dark_after_rebuild` | Cuts a site off as soon as a node at another has rebuilt. The other two must serve |
| `old_backup_in_the_dark` | Two sites save fills; then one is cut off and the other restored from before them |

`WanProxy` sits between a loopback cluster's sites, for `demo`, `bench` and the fault tests. It adds a round trip of 2 ms (jitter 0.5 ms)
between the metro sites and 35 ms (3 ms) to the far one, and can cut a link or a site silently, one way or both. It writes its own routes into
`cluster.toml` while it runs. It loses no packets and carries no HTTP.

## What it found

Four long runs on a heavily shared machine (load 50 to 140 on 32 cores), seeds 2 to 5, on one and two shards, 200 to 540 s
each, gave no wrong answer. Nor did simulator seeds 2,001 to 8,000. That load made their outage times meaningless: a
restart took 8 to 26 s, against 3 s for a cold start before the machine filled up.

Seed 5 hung at its end, and that was a bug. A node that had caught up from a peer's snapshot answered questions about the
skipped positions with "unavailable", as if its commit mark were merely late. The client tried again for its whole
timeout, five minutes there, and each try opened the history anew. A replay now says whether it ended at a gap, and the
answer is then "not found: ask another site".

## What the planted bugs taught

Six of seven were caught as first planted. **Acknowledging just before the fsync survived the simulator**, which had been
assumed to cover it, with 2,000 seeds and a test named for power loss. A stage's task was atomic: a crash inside the sync
killed the process at once, along with the early acknowledgement that was still queued for the sequencer. Now the disk call
hangs, the other stages run on for up to 20 ms, and only then does the power go. There is also a fault that does this at all
three sites, because the restart rule rightly forgives one disk that lost its tail. Three tests catch the bug now.

| Bug | The checker reports |
|---|---|
| `ack-before-fsync` | Not run: it takes a power cut |
| `unverified-vote` | Saved, Exact, Ordered, Stream, Heals |
| `snapshot-forgets-duplicates` | Saved, Honest |
| `snapshot-hides-doubts` | Honest |
| `read-ignores-token` | Saved, Ordered |
| `read-without-leader` | Ordered, Minority |
| `dead-feed-called-fresh` | Fresh |
| `stream-skips-on-resume` | Stream, Honest |
| `never-pairs`, `no-detour` | Heals |

## Tests that had been loosened

Five simulator checks had been changed after they first failed. Each change was right, but each left a test weaker than its
promise.

| Change | What could slip through | Now |
|---|---|---|
| Replayed stream events don't count as stale answers | No stream event counted, so a stream could turn stale in a failover | Heartbeats and live events count |
| With a feed that omits an instrument, ages are judged by 250 ms only | Any understated age, for every instrument | Only that instrument is excused, and by the documented 60 ms |
| A cut-off site's test first lets earlier batches drain | Nothing showed that fills were flowing, or that reads with a token turn stale | Both are required |
| Lifting a throttle resets the link's queue | The transfer only had to finish after the lift, so chasing snapshots would pass. New messages also overtook old ones | It must finish while throttled, with newer snapshots taken meanwhile. The lift drops the old connection |
| Answers are taken before waiting for the commit mark | The recomputation could stop short, and was skipped if the disk drawn had holes | It must reach every position heard of, on a whole disk if there is one |

## Every kind of input together

Splits, expiries, overrides, busts, text identities, tokens and currencies each had tests of their own, but had never met
each other or a fault: the simulator's firm only trades and ticks. `MixedJournal` now draws all of them on a few names, early,
late and repeated, with changes of kind and figures at the limits.

| Held to | Seeds run once | Failed |
|---|---|---|
| A steady ledger's hashes, outcomes and answers, on one that lags and restarts with other partition counts | 1,500 | 0 |
| The recomputation, after every body | 200, then 1,500 after the fix | 1, then 0 |
| Both, on whole replicas under random faults | 800 | 0 |

I expected forked hashes from state that a snapshot leaves out, and found none. The one failure was a read: `why` threw if an
option had split and then moved to an underlying newer than the first position. Any exception on a stage stops the node, which
is right for a write but let a reader stop it. A query that breaks now fails alone, and is logged.

These tests share the ledger's apply thread with the recomputation, so they can't see a rule that both misread. `DayIT` and the
tests of each input, with figures worked by hand, cover that.

## The checks repeated on the final code

Admission control, feed turns, warm-up and the rebuild after a lost identity all came after the long runs above, so the
checks were run again on the product as of b089835, with the simulator of 8cb87a0. They shared one 32-core machine (load
up to 86), so their outage times say nothing: a restarted node took 4 to 13 s to be fresh.

| Check | Seeds | Covered | Failed |
|---|---|---|---|
| `RandomFaultsTest` | 1,000,001 to 1,100,000 | 3 s of overlapping faults each | 0 |
| `check`, one shard, 240 s | 9101 | 22 faults of all 15 kinds; 165,998 answers, 18,141 fills saved, 37,930 stream changes | 0 |
| `check`, two shards, 240 s | 9102 | 23 faults of all 15 kinds; 274,439 answers, 17,167 fills saved, 77,891 stream changes | 0 |
| `plant-bugs` | | 7 bugs in the simulator, 6 in the checker | None survived |
| By hand, on three processes | | A node killed and its identity file emptied. It rebuilt, and gave the same answer at the same tag | 0 |

In the two runs of `check`, 11 sampled recomputations were passed over as "not found", the answer for history that a node
lacks. 7,600 answers were recomputed.

One test had been loosened. When the simulator began to flip bits in the identity file (1ff8024), its machines wiped their
disks on any lost identity. A bug that lost the file on a sound disk had failed the run before, and would now have passed
as a rebuild. Only a machine whose identity file was damaged on purpose is excused now. With that excuse taken away, ten of
the first 500 seeds failed before the test stopped counting, so the path is well used.

## On real machines

One shard ran at peak on three sites of virtual machines, with the checker on a fourth host and faults drawn at random.

The first such run, at 5ee8fd3, stuck. A node that had been restored from a backup lost power before the copy was on disk,
which left its identity file damaged, and it refused to start. No answer was wrong, but the shard did not heal. The
simulator had never damaged that file. A node now sets such a folder aside and rebuilds (1ff8024). Once the simulator
did damage it, seed 347 showed that a repair was reported before it was on disk (b089835).

At b089835 the same kind of run took 111 faults in 13 minutes, 20 of them power cuts, and every promise held.

Two results there are still unexplained. In one of twelve losses of the leader's site, the far site got nothing for 230 ms,
just after the new leader had sent it the backlog. Its node was running, for it answered reads, as stale. My guess, not
tested, is that the lanes from a follower to the far site carry almost nothing until that follower leads, and so start with
small congestion windows. And a node with an empty disk was verified in 6 s but took 30 s to give a fresh answer, in a run
whose machines barely held peak. A node catches up only by the margin between its ceiling and the traffic.

## Checking that flags are honest

The checker knew one doubt, the conflict, because its traders raise those anyway. A flag that was lost in a snapshot, or
that spread to a flat account, would have passed.

| Option | Verdict |
|---|---|
| Raise doubts on the probe accounts | A suspect mark or a fill in suspense changes the value from which a probe's fills and tick are read |
| Compare with the recomputation | It shares the ledger's doubts, so it repeats their mistakes. Kept as a sample, with reasons compared |
| Accounts of their own for each doubt, which are clean, flagged, then clean again | Chosen. Each acknowledgement, answer, list and stream is one point that must fit that order, so six positions an account are enough, and it does not matter which arrives first |

The product passed at the first run. That proved little until a bug was planted: with a restored replica keeping its doubts
on instruments but not telling its books, the state hashes still agree, and the checker reported 226 findings in 15 s.

Confirmations were not staged at first. One covers only jumps journaled before its sender's time, so a run with stepped clocks would
blame the product for doing as documented. `DayIT` confirms a mark. A doubt that makes answers stale is ended at once,
since while it stands no heartbeat is fresh enough to judge.

One planted bug had rotted unnoticed: its patch still applied, and no longer compiled. `git apply --check` is no test of them.

## Mistakes in the checker

- A partition that was made up, to prove the Minority check, passed. It had most likely ended before the checker began, and
  was still reported as judged. Such partitions are now counted apart, and one inside the run fails as it should.
- On two busy cores a 25 s run drew one fault. Faults that are named are now each struck at least once.

## Two slow clocks and a lagging feed

After a change of timing elsewhere, one seed in 2,000 gave an answer that claimed 193 ms and lacked a tick 273 ms old. All three
clocks had been stepped back by 100 ms, two nodes had restarted since, and a feed lagged. That breaks an assumption of the
promises, so the judge was wrong to hold it against the replicas.

The third node's clock was right, but its peers can't use it. Two slow clocks and a right one look just like two right ones
and a fast one, and believing the latest clock would let one bad host make every site stale.

The first excuse was too wide. It covered all three sites, lasted after the clocks were put right, and allowed the longest lag
that the feed had ever had, up to 600 ms, even to clocks an hour slow. Now the answering node must have started slow, be slow
still and have a peer that started slow, and the lag must be recent. `DarkSiteTest` plays the case, and fails without the excuse.

With faults drawn mostly from slow clocks, restarts and feeds, 4 of 20,000 seeds still fail, all after two slow starts. In three
a node's pause did the work of the lag, and in one the second slow node had just restarted and its old vote still counted.
The judge excuses neither, so a rare seed of the usual mix may show them too.

## The checks repeated after the work on speed

Pledges, recycled pages, reused batches, borrowed turns and the new price relay were read for wrong answers and lost data, and
the checks were run again at 0de017b. Neither found a bug.

| Check | Seeds | Covered | Failed |
|---|---|---|---|
| Spin | | 18.8 and 15.7 million states; 10 planted bugs caught | 0 |
| `RandomFaultsTest` | 2,000,001 to 2,100,000 | 3 s of overlapping faults each | 0 |
| The sequencer's `SimulationTest` | 50,000 | | 0 |
| `RandomDay`, in the five shapes of `BookEqualsReferenceTest` | 30,000 | 101,000 days | 0 |
| `FaultyFeedsTest` | 2,000 | | 0 |
| `MixedJournalTest`, `MixedAuditTest`, `EveryInputTest` | 1,000 each | | 0 |
| `check`, 240 s each, on one and two shards | 9201 to 9205 | 173 faults, with all 15 kinds in each run; 1,208,153 answers, 140,956 fills saved, 268,915 stream changes | 0 |
| `plant-bugs` | | 7 bugs in the simulator, 6 in the checker | None survived |

`check` sends only numbered fills, so a throwaway HTTP client covered more of the promises, on two shards through 36 faults.
Those included lost identity files, cold starts, and bursts of pauses of 35 to 130 ms, around the length that a pledge outlives.

| Promise | Seen |
|---|---|
| Other inputs count once | 19,188 cash movements, executions, corrections, opening positions, fills and definitions. Each was `duplicate` after a cold start |
| Suspense, and closed sources | Answers said `incomplete` exactly while something waited. A closed source's repeat was refused after each fault |
| `?stale=ok` and exports | No answer that was marked fresh missed an acknowledged input, and an export had one tag for each shard |
| A lone node | It refused inputs and reads with no token, and marked other reads stale |
| The case that waits | The shard took nothing until `attest` |
| Ages of server-sent events | Measured on arrival, 99% of 13,890 overstated the age by 15 ms or more. The worst understated it by 65 ms, which includes its delivery |

One more test had been changed after it failed. `BundleTest` held the last round trip on a full path under 76 ms, read 77, and
was made to judge the mean. The last reading did show only the phase of a swing from 51 to 94 ms, but the mean left the peak
unbounded. The peak is now held under 100 ms too. The swing itself remains.

## The checks repeated after the shorter queue

| Check | Commit | Seeds | Covered | Failed |
|---|---|---|---|---|
| `RandomFaultsTest` | d737234 | 3,000,001 to 3,100,000 | 3 s of overlapping faults each | 0 |
| `check`, 240 s each, on one and two shards | d737234 | 9301 to 9304 | 94 faults; 920,262 answers, 71,111 fills saved, 235,199 stream changes | 0 |
| The same | 171b3f4 | 9305, 9306 | 47 faults; 444,346 answers, 35,734 fills saved, 110,565 stream changes | 0 |

Each run of `check` had all 15 kinds of fault. They shared 20 cores with the simulator, so their outage times say nothing.

Reading the transport found a bug that neither check can see: the simulator has no transport, and a loopback link has one lane
for each bundle, and so no parity. A parity names consecutive segments, but one that was sent while a single lane was open was
left out of its group. If a second lane opened within the group's 4 ms, the receiver could rebuild that segment from the others'
bytes and deliver a wrong message. `BundleTest` had replaced lanes, but never left one closed. A throwaway test that closed
lanes at random failed on 28 of 3,000 seeds, and on none after the fix (171b3f4). `BundleTest` now plays the case.

At `f68d93b`, `check` ran with seeds 90701 to 90703 for 82 faults, and the simulator with 20,000 more seeds. Every promise held.

One run of random faults on real machines was void. I had copied the cluster's folder to the nodes without a sync, so the first power cut
emptied one node's `cluster.toml`, and the shard rightly waited for it. The same draws were run again with the copy synced.

At `bf98049`, `check` ran with seeds 917431 and 917862 for 62 faults, and every promise held. Reading the client's repeated read found two flaws that
remain: it can take twice its timeout, and if the node dies between the two requests, a read that allows stale answers can fail instead.

## Text identities, and the rebuilt paths of 0.4.0

The ledger's path, flow control, starts and the store of text identities were rebuilt together. The checker could not have seen most
faults of the store: it sent only numbered fills, and its "empty" and restored disks kept their fill index, because it touched no subfolder.

Now two probes in five send executions, with ExecIDs long enough to reach the disk within seconds. The seed picks the route of the benchmark's
load, and two faults damage the index. With look-ups on disk cut out on purpose, it reported fills saved twice within a minute.

| Promise | `check` judges | Checked otherwise |
|---|---|---|
| Saved, Exact | Numbered fills and executions, by Java and HTTP; the benchmark's final figures by each route, FIX too | Busts, corrections, the seven kept dates and a reshard: the client below. Cash, suspense and closed sources: the simulator only |
| Ordered, Fresh, Minority, Stream | All but the ages of server-sent events | Power cuts and clock steps: real machines |
| Honest | Eleven kinds of doubt | Silent drop copies: `DarkDropCopyIT` |
| Heals | Every fault, within `--patience` | The cases that wait, `attest` and the archive: the simulator and integration tests only |

A throwaway HTTP client sent executions with rising and random ids, repeats, altered repeats, busts and corrections, and compared every outcome and equity
with its own sums. Each run had 16 faults, 13 trade dates and a reshard with three kills in it, and ended by sending everything again after a cold start.
Two runs of about 315,000 executions each had no wrong outcome or figure. A third was void, as the client took a refusal's 422 for an error.

| `check`, on a machine at a load of up to 145 | Seeds | Faults | Result |
|---|---|---|---|
| Before the mends below | 41001, 41002, 41003, 41011, 41015 | | Each broke something, as follows |
| At 328d064, without `index_bit` | 41005, 41006 | 40 | Held |
| At df9e01a and 491dbd1, two of them on two shards | 41011, 41021 to 41023 | 71 | Held |

No run gave a wrong figure. Four faults were the product's, and all four broke Heals.

| Found | Cause | Mend |
|---|---|---|
| A node with one flipped bit in a segment called itself ready, and ended 40 s later at a client's repeat | Segments are checked only when read, and the reader stopped the process | The replica starts again in the process, and fetches the file |
| It still ended if the start's own replay met the damage | The rebuild was asked for before the node had its replica | The rebuild waits for the start. It is a race, and has no test |
| The far site served nothing for over 60 s after its disk was emptied | One file was fetched in each round trip, and the checker's segments are small | Pieces of several files are under way at once |
| On real machines a restarted follower sat idle with a full log, until it was killed after 134 s | The snapshot that a start throws away starved behind the replay. Those that fell due meanwhile were skipped, and with the log full no entry came to bring the next | A full log brings a snapshot. Without that, `FullLogTest` stops a whole shard after a cold start |

Three were the checker's own. An account's terms timed out while the opening position behind them was saved, which rightly flagged the
account. The benchmark's FIX sessions could resend only their last half second, so a node that one returned to rightly took it for a new
numbering. And a gap that is open at a node when its session moves on stays until an operator dismisses it, though the session catches up
elsewhere. That is as documented, and errs on the safe side, but a desk will meet it in a failover.

### On three sites

Each node and load host was an 8-core virtual machine, and the checker had a seventh. Faults were drawn from a seed onto a fixed timetable, which
did not wait for the shard to heal. A damaged disk became a plain kill unless the other nodes then said that they were verified.

| | Rehearsal, 9d4a49f | Text ids, df9e01a | Final, 28fd5cc |
|---|---|---|---|
| Load | `--scale 1`, 635 s | The same with `--ids text --fills 150k`, 300 s | `--scale 1`, 1,120 s |
| Faults | 57, with a restart about every 20 s | 12, of which five were power cuts | 107 |
| Fills a second | 276,000 of 400,000 | 150,000 of 150,000 | 368,000 of 400,000 |
| Stale answers | 13% | 4.8% | 3.0% |
| Longest with no acknowledgement at any site; at one site | 17 s; 162 s | 17 s; 240 s | 19 s; 100 s |
| `wrong` | 0 in 260 million fills | 0 in 47 million | 0 in 454 million |
| `check` | Heals broken, by the full log | Every promise held | Every promise held |

The final run had 55 pauses, 18 partitions, 8 power cuts (two of all three nodes), 8 kills or stops, 6 emptied, restored or damaged disks, and 12 clock steps, spells of
loss, slow disks or lost cores. Eight of these were second faults in the dark. Four of the kills were to have damaged a disk too. The checker judged 803,000 answers, 59,914 saved fills,
169,501 stream changes and 12 partitions. No node ended by itself. A log filled three times, and each time the node went on.

The peak was not held. Every fill was saved in the end, but fill to answer had a median of 4 to 7 s at the metro sites and 40 s at the far one, which sent half of the fills, and a p99 of
67 to 69 s and 251 s. 6,978 waits were unfinished. The run counts as disturbed, since one clock ended 16 ms out. Only 263 of the benchmark's 2,652 samples were still in the history of an 8 GiB disk.

A node that restarts before it has written a snapshot replays the same journal again, and more. In the rehearsal one wrote none for three minutes and
another for nearly four, because a snapshot's slices queue behind the replay. With text ids, one node that was restarted every 30 to 60 s hardly served for four minutes.

### Tests that were replaced

Someone who had written neither the tests nor the code compared each with the one before.

| Test | Verdict |
|---|---|
| `theLogStopsGrowingWhileNoSnapshotIsTaken` | As strict. It stalls all three, since a leader alone now hands over, which has a test of its own |
| `DoubtsApiTest`, `SymbolChangeTest`, `EpochPacerTest` | As strict: exact figures for new rules |
| `BrokerExportsTest` | Two columns were renamed because the old names gained meanings. One `endsWith` became `contains`, and the exact ending is now held for one case only |
| `AdmissionTest` | Rewritten for another design. Its bounds on a slow follower's lag and a stopped one's share are now only in `FlowControlTest`, whose assertions did not change. Its fills no longer raise doubts, which cost no simulated time |
| `noFlippedBitGivesAWrongAnswer` | As strict. It counts a write at the start as noticed damage, and with no bit flipped counts none |
| The simulator's excuse for two slow clocks | Wider: a node's pause now counts as lag. It still needs two slow starts, which the promise excludes, and is capped by the clocks' error |
| `--day terms` | Looser during the run: `awaited_delivery` passes for any expiring option, in the money or not, and is then confirmed. The final export must still have no flag |
