# A wave of new terms, in slices

This page describes two pacers. The first, under "Decision", was withdrawn, and is kept with its tests as [a patch](prototypes/terms-in-slices.patch). It had been adjusted against the four seeds of its
simulator test, and failed 3 of 16 others. ["The second attempt"](#the-second-attempt) made the work itself cheaper first.

The benchmark's `terms` day sends 56,000 records at once: new rates and groups for every stock, house multipliers, symbols and expiries. Two hundred splits take effect at the same moment.
Fills stopped for 1.7 s.

## Where the time goes

`RepricingSpeed TERMS true` times the ledger thread's share. The first column is what a node sees, as it has hardly run this code before.

| Input | Cold, ms | Compiled, ms |
|---|---|---|
| 15,000 changes of terms | 205 to 276 | 136 |
| 30,000 house multipliers | 100 to 138 | 41 |
| 10,000 expiries | 123 to 187 | 46 to 63 |
| 1,000 symbols | 15 to 21 | 5 |
| The epoch with 200 splits | 106 to 118 | |

That is 0.6 to 0.7 s, and its profile is flat. The workers' share is larger. In a small cluster their profile had three parts: moving positions into new groups, converting split lots, and the sweeps between.

## Decision

An answer is for a prefix of the journal, so a fill that is journaled after the wave must wait for all of it. Slicing inside the ledger would therefore help only reads. The wave has to wait outside the
journal, where fills and epochs can pass it. The admission window could not do that, because it counts bytes.

- `ReferenceDataPacer` keeps one slice in flight, and sizes the next by the time from the last one's commit to its application. It then pauses for as long again.
- The client ends a batch at 32 changes of terms, since a batch is the smallest slice.
- Nothing is paced unless a fill has come in the last three seconds, so a book loads at full speed. Nor is a wave paced while other inputs wait behind it on its connection, or beyond 8 MB.
- A whole split pays nothing for fractions, but that zero was worked out in `BigDecimal` for each lot, and again for each late tick. It no longer is.

## What failed

The first version counted a slice against the admission window, ahead of the fills. That was worse than no pacing: at scale 1, fills stalled for 15 s. A slice could use the whole window, and its cost shrank the window further.
Slices now take none of the window, and its measurements leave full slices out. Leaving out every slice was wrong too: `FlowControlTest` showed that a trickle of
reference data then kept the window from noticing expensive fills.

Sizing a slice by the last one alone made the sizes swing, from 10 to 130 ms of work, and some answers turned stale in the simulator. Part of a slice's cost is paid after it counts as applied. The estimated cost now falls slowly, and slices grow by a fixed step instead of doubling.

## Results

In the simulator, with two seconds of work in the wave, the longest wait of a fill fell from 690 to 960 ms to under 200. No answer was stale on the test's four seeds, on which the pacer was tuned. On 3 of 16 other seeds, one to three answers were.

At scale 0.05 on four cores of an overloaded machine, with only the quick compiler, one run each: the longest gap in acknowledgements fell from 3,679 ms to 803, and a fill's p99 from 5,341 to 1,196.
At scale 0.1, with only the pacing switched off and on, they fell from 3,808 to 2,116, and from 8,847 to 4,358.

**At scale 1 the goal is missed.** One disturbed run stalled for 21 s, where release 0.5.0 has a p99 of 5.7 s. That build had no regular pause between slices, and its engine took every position out of its net to regroup a stock.
Both have changed since. No run at that scale has compared pacing with none on one engine.

## Limits

Splits that take effect at one time are still converted in one step. So is one change of terms, however many accounts hold the instrument. Other shards take the wave at shard 1's pace, and do not measure their own.

## The second attempt

`DaySpeed TERMS` plays the day through a ledger and four workers, with the whole book. It showed that the wave cost the workers nine seconds of CPU, which no pacer could hide.
Figures are ms of the workers' CPU, from single runs on a shared machine. Each step that was compared gave the same hash of all answers.

| Work | Before | After | What changed |
|---|---|---|---|
| 15,000 new groups | 5,500 to 6,300 | 2,260 | The round moves whole nets (`Regrouping`). Before, each position left its net and was put back |
| The same | 2,260 | 1,680 | A round no longer sweeps all groups for classes that have yet to join one |
| 200 splits | 1,200 to 1,450 | 830 | `TermsRehearsal` at a node's start. Fully compiled, they take 560. The wait on four cores fell from 730 to 355 ms |
| Large arrays made by the wave | 740 MB | 210 MB | A slab is packed in place while its blocks still fit |
| 30,000 house multipliers | 770 | The same | |
| 10,000 expiries | 1,100 | About the same | Three fifths of it is the rounds after each batch |
| A second of epochs afterwards, over a calm one | 2.0 to 2.3 | 1.8 to 2.1 | Accounts with a house multiplier are judged and answered from the totals, and a group's results take two cache lines |

An all-grouped book still costs about twice a calm one. Each class adds ten results to its group's slot, in no order, and the slots don't fit a core's cache.

### A pacer with no estimate

`ReferenceDataPacer` is in the node that takes the batches, and admission knows nothing of it. While fills are being committed, a connection has one batch of reference data on its way at a time.
After a batch that took over 50 ms, it pauses for twice the excess. It sizes nothing, so there was nothing to tune. The first pacer's simulator test passes unchanged, on its four seeds
and on 60 new ones, and fails on all four without pacing.

Its first version had no pause. At scale 1 that gave a fill p99 of 5,964 ms and a gap of 2,126. That build also allocated a vector for every class in every round, on a processor without AVX-512.

With the pause, and with that fault fixed, one run each at scale 1 on 32 idle cores gave these figures in ms:

| | Fill p99 at the three sites | Tick p99 | Longest gap | Stale |
|---|---|---|---|---|
| No pacer | 1,589; 4,063; 4,489 | 1,139 | 1,666 | 4.8% |
| Pacer | 1,892; 1,810; 2,245 | 631 | 657 | 3.0% |

The pacer halves the worst site's wait, and the best site waits a little longer. **The goal of 150 ms is still missed.** The wave's first second, which has the splits, has a p99 of 1.8 s in both runs.
