# What grows in MonthIT

`MonthIT` allows a node's heap to grow by 4 MiB in 31 days, and sometimes missed that by a little. Growth was 2.4 to 3.9 MB on the three nodes of one run of 0.5.0,
and 2.1 to 4.7 MB in two runs of this release. Class histograms and heap dumps from before and after the month showed where it was:

| What | Growth | Its bound |
|---|---|---|
| `PastNames.forgotten` | 1.1 MB | Seven days by the clock, or 65,536 names. The test's month takes 20 seconds, so none has aged |
| The workers' `RowRing`s | 1 MB on each node that was dumped | None. A ring doubled whenever its worker fell behind, and kept that size |
| Spare pages in `Pages` | Up to 2.7 MB, on a busy machine | The most pages that were ever changed during one snapshot |
| The identity index's `Ceilings` | 64 KB for each run | A node had 22 to 31 runs, by the timing of its merges |

A ring now returns to its first size once an epoch has passed with no row for its worker. Steady traffic never meets that condition, and the check costs nothing for a fill.
Starting with larger rings was rejected, since it would cost cache on every day and bound nothing. That alone did not make the test pass on a busy machine, so `Pages` now keeps only the spare pages of its latest snapshot.
Those, and the number of runs, still vary.

## Noise in the measurement

The test later failed four runs of five on four cores, by up to 5 MB, and once on 32 cores with a growth of 32 MB. Heap dumps showed three causes.

| What | Varies by | Now |
|---|---|---|
| The collector's filler objects, which a histogram counts | -1.1 to 3.6 MB | They are not counted |
| A worker's slab of records, which kept its largest size | 2.5 MB | It shrinks before a round if it is mostly empty |
| Spare pages of the latest snapshot | Up to 2.2 MB | Only as many are kept as each of the last three snapshots needed |

The growth of 32 MB was not reproduced. It equals the usual 3.5 MB and one whole ring of recent fills, so I guessed that one snapshot was slow enough for every page to change. The next section has a likelier cause.
A snapshot that is under way during the measurement still holds its copies. Taking the least of six days' sizes would hide those, and was withdrawn because it loosened the test.

## The growth of 32 MB

A histogram after every day showed one-worker nodes jumping by about 5 MB on a few days in a month, and falling back the next day. In 18 heap dumps of one node, `Pages` hardly varied.
But the worker's slab of records had 3.5 MB in two of them and 1.4 MB in one, and almost nothing in the rest. The large dump that I opened still had the day's expiries in the worker's queue: an input is acknowledged before the workers have booked it.

Each of the test's accounts holds 500 calls on one stock, which make one record of kilobytes. Each fill writes a new record and leaves a hole, and holes were closed only after 256 changes.
So a worker kept 3.2 to 3.5 MB for as few as three accounts, until their calls expired. Eight workers' slabs and the usual growth of 3 to 4 MB make the 32 MB that was seen on 32 cores.
That sum is the evidence: with eight workers on four cores, no histogram caught the workers behind.

Holes are now also closed when they exceed 4,096 words. In `WideNetsTest` the slab had 3.16 MB, and now has under 256 KiB. The effect on a fill's speed was not measured.

A node with one worker can still hold a `RowRing` that has grown by 1.5 MB, beside a steady growth of about 2 MB. So the test has little margin on a machine with few cores.

## Measuring at rest

The test then failed once more, with a growth of 4.9 MB. In two runs on three cores, a reading straight after the last day was up to 2.6 MB above one taken a few seconds and epochs later. At rest the growth was 2.9 to 4.0 MB.

| Cause | Change |
|---|---|
| The test read the heap while a snapshot or the workers were still busy | It waits until no file is being written and two readings agree, both before and after the month. The limit and the days are as they were |
| `Pages` kept spare pages while the shard was idle | It holds them weakly, so a collection of the old generation frees them |

Dropping the rule on how many spares to keep, as they are now weak, failed `PagesTest`, so the rule stays.
