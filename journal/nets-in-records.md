# Nets as records that keep no state

**Decision.** A net is a record of its legs, valued from the sheet in every round and before and after each fill. Only lone stocks are pushed. [sheet.md](sheet.md) has the problem, the limit and the
sweep. This entry covers how nets are stored, fills, groups, overflow and flags. Figures are from `EngineBench` with four workers on four cores of a busy AMD EPYC. They are single runs, and one build
varied by up to 40% between runs. Every run printed the old engine's hashes where both were run.

## Overflow without ceilings

The old engine gave each instrument a ceiling, checked nets against it when they were written, and checked them again when a price passed it. The prototype had no guard at all. Three designs were considered:

| Design | Verdict |
|---|---|
| A ceiling for each row, and a bound on each account's gross size | Not built. With slack in the ceilings, an account of 20 billion dollars would be slow, and one of 20 billion yen too |
| A cap on each net, with a large account spread over many totals | Not built. An ordinary book of index options passes any cap that allows a hundred nets in one total |
| A magnitude in each row, summed beside the gains; and totals that spill | Built. It costs a multiplication for each leg, and needs no list of a row's users |

A net that fails the check becomes an exact net, which `Reference` values alone. The same path takes fractions and adjusted options, so there is no third implementation of any rule.
A fraction of a share never pairs, so under `rules` it is split off as a lone holder, and a covered call on 100.5 shares stays a record.

## Fills

The limit is about 310 ns for a fill and its answer, and the target is 550 including its lots.

| | Fill and answer, ns | Lots, later |
|---|---|---|
| Old engine | 933 | 193 |
| Records, reading ahead in loops that also decide what to read | 783 to 934, in four runs | 162 to 193 |
| Noting the indexes first, and reading them in a loop that does nothing else, 128 fills at a time | 704; 605 with timers in it; 809 and 812 under `perf` | 143 to 195 |

With the timers, which add about 35 ns to each fill, reading ahead took 180 ns of a fill. The rest went as follows:

| The net's form before the fill | Share of fills | ns |
|---|---|---|
| Holder | 40% | 190 |
| Class | 30% | 260 |
| Paired options | 7% | 1,680 |
| Unpaired options | 6% | 630 |
| Class in a group | 5% | 520 |
| None | 5% | 350 |

**The target is missed,** and with long chains a fill is dearer than it was: 832 and 916 ns, against 749. Pairing again is the largest single part, and a resize that can't change the strategies could skip it.

A removed entry leaves a hole, and holes are closed 64 at a time. Closing one needs the block's last entry and then that entry's place in the index, which would be two waits in a row for each fill.

## Groups

Valuing a whole group as one record, as the prototype did, would make a fill read every stock of a sector. So each group keeps its ten results. The rules round each class's share of a gain, which is not linear.
But at prices in cents and rates in percent nothing is rounded, and a lone stock's ten results are multiples of two steps, which can be pushed. A stock that fails that test is added up in every round.

| Every stock in one of eleven groups | An epoch's marks, ms | Fill and answer, ns |
|---|---|---|
| Old engine | 77 | 1,097 |
| Classes with options swept by their owner, in no order | 107; 148 under `perf` | 776; 972 |
| In the order of tiles, with rows and slots read ahead, and the offset as a binary fraction | 87 under `perf` | 832 |
| The same with the quicker sweep of other records; the old engine again, straight after | 69; 77 | 818; about 1,030 |

The three changes in the third row were not timed apart. **This book is the weak point:** a calm epoch is only a tenth cheaper than it was. Each worker fetches all the rows, and adds 14 longs to a slot for each class.
Reading the records ahead too, and not the rows of large classes, only moved the waits: sweeping and summing classes took 9.5% of the usual book's profile before, and 9.9% after.

## A wave of new groups

`--day terms` puts every stock in a group, and stalled a cluster's fills for 21 s with the first sheet engine. A temporary change made `EngineBench` regroup 375 stocks before each of 40 epochs. These are means, in ms of CPU:

| | Taking positions out | The round, with putting them back |
|---|---|---|
| Every holder, one at a time, into maps | 183 | 192 |
| Only portfolio-margin holders, read ahead, into a flat list (under `perf`) | 86 | 147 |
| Also reading ahead their groups and feed counts | 73 | 128 |

**The wave still stalls a cluster.** Three nodes at scale 0.1, sharing four cores with their load and a profiler, had gaps of up to 2.2 and 2.7 s in two runs. Of 147 samples of a worker from the wave onward, 55 were moving positions,
31 sweeping groups, 18 on tiles and 11 setting house multipliers. The round after each slice sweeps every group, though only the regrouped classes have changed. Moving whole nets, and skipping that sweep, are untried.

## Flags

Nets no longer list an instrument's users, so flags find them through `Holders`, and ask the nets for an account's side. In a profile of a node after a crash, searching large accounts for their doubted marks took over half
as many samples as fills did. A search now looks again only at the range of instruments that changed. Its gain has not been timed.

## Wrong guesses

- **That a new date only changes marks.** It takes expired options out of their nets, which changed the feeds of a list that was still being read from a copy. `BookEqualsReferenceTest` caught it.
- **That an account could be rebuilt when it gets a house multiplier.** A wave of new terms can change tens of thousands of accounts, so only nets with options are stored again.

## Review

A second reader, a model, read the sheet and most of the engine, and ran the two property tests 9,148 times on new seeds. Its own test on free-running threads, which is now `FreeRunningBooksTest`, found a wrong requirement once in 8,909 random days.
A house multiplier that came between a fractional fill and the next valuation left a charge that never went away. The engine now settles its waiting changes first, and `WorkedAccountsTest` has the case.
That class had also stopped reaching the engine, because it ran under version 1.

A second finding was fixed later. If a position was closed while its terms were changing, and its instrument was then redefined as an option on an undefined underlying, the next round threw.

A third reader compared each SIMD kernel of the pricer with its scalar twin, and found no difference. Three million options beyond the test's ranges also got equal gains from both, at 512 and at 256 bits.
They had strikes of zero and below, negative rates, volatilities of up to 10,000%, expiries of up to a century, and marks at their ceilings.
