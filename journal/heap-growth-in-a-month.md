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

The growth of 32 MB was not reproduced. It equals the usual 3.5 MB and one whole ring of recent fills, so I infer that one snapshot was slow enough for every page to change.
A snapshot that is under way during the measurement still holds its copies. Taking the least of six days' sizes would hide those, and was withdrawn because it loosened the test.
