# Pairing option legs

## Problem

Version 1 charged each leg on its own. An iron condor that can lose 1,500 was charged 12,150, so an account with an excess of
3,500 showed a shortfall of 7,450. On generated accounts of ordinary strategies, legs on their own cost 2.0 to 2.3 times the
cheapest pairing.

The cheapest pairing depends on marks, and finding it is a set-partition problem. A node can't solve one on each tick.

## An order that reads no mark

Pairing is a pure function of holdings, terms and the date. A fill pairs its own underlying's legs again, and a tick only
reprices the strategies. The reference and the book call the same function, and the same formulas on longs.

Only whole units pair, so the function needs no big numbers. Whatever it leaves is charged by the exact code for lone legs.
The one wide sum, which finds where a spread loses most, takes 128 bits. The spread then keeps each pair's loss at that price.

## Orders tried

`PairingBench`, in the margin module's tests, draws 3,000 accounts for each column. Each has two or four common strategies
in one stock, netted, with at most 12 contracts. The stock has since moved by up to 5% or 25%. `CheapestPairing` tries every
division of the contracts at those marks. The figures are how much more all the accounts are charged than that, in percent.
The commit "Try orders of pairing against an exhaustive search" has the variants.

| Order | Two, 5% | Four, 5% | Two, 25% | Four, 25% |
|---|---|---|---|---|
| No pairing | 113 | 124 | 120 | 128 |
| First attempt: spreads, then stock on what is left, then straddles | 3.8 | 7.0 | 3.1 | 5.6 |
| **Chosen** | **2.6** | **5.3** | **2.3** | **5.1** |
| The same with stock before spreads | 6.2 | 10.4 | 7.7 | 13.2 |
| Stock never takes a short from a spread | 3.5 | 7.2 | 2.7 | 5.9 |
| Stock never trades shorts with a spread | 3.4 | 6.7 | 2.7 | 5.6 |
| No preference for a short's own expiry | 3.5 | 5.9 | 3.2 | 5.5 |
| No move to a nearer long | 2.7 | 5.7 | 2.5 | 5.4 |
| A straddle in place of a spread wider than 4% of its strike | 2.8 | 5.4 | 3.7 | 7.3 |
| A straddle in place of one wider than 10% | 2.2 | 4.8 | 2.2 | 5.2 |

The chosen order is the cheapest for 97 to 99% of accounts with one strategy, 87% with two and 57% with four. With one
strategy it costs 0.2 to 1.0% more in total, as the shorts of a very wide iron condor can be cheaper as a strangle.

The last row is better on average, and was rejected. It charges a covered call as naked, so in a rally the charge grows
without limit although the loss can't. That is when an overcharge liquidates a solvent client. Spreads come first for the
same reason: what they can waste is bounded by their width.

The generator is ours, and no broker's accounts were to be had.

## Cost

At first each short scanned every long, and with stock every match. That was chosen for its plainness, as nearly all holdings are small. But one fill of an
account with 50,000 legs then held its worker for 3 s, and every other account of that worker with it.

The searches now go through trees over the longs, whose leaves are runs of 16 that are scanned, so a small holding builds none. The first code is kept as
`PlainPairing`, and `PairingTest` holds the two to the same strategies. These are µs of CPU for one pairing in `PairingBench`, from one run on a busy
32-core AMD EPYC, so differences under a third are noise.

| Legs | 2 | 7 | 25 | 100 | 500 | 5,000 | 50,000 |
|---|---|---|---|---|---|---|---|
| Scans | 0.21 | 1.2 | 4.5 | 70 | 620 | 19,000 | 1,500,000 |
| Trees, with objects that are used again (chosen) | 0.17 | 1.2 | 5.3 | 52 | 560 | 4,400 | 110,000 |

Allocating nothing was expected to make small holdings quicker too, and did not. Their profile is flat, with sorting at a fifth. It only spares the collector.

Pairing was then a tenth of a fill's cost in a worker, and most of that was the collector's barrier on each reference stored in a reused object. A second pairing for up to 32 options, with
legs as bits of an int, saved 86 to 119 ns a fill. It repeated the order step for step in 436 lines, so the two could have drifted apart. Instead the one pairing now keeps legs and matches in columns of numbers.
In `EngineBench -Dburst=8 -Dworkers=7` on an 8-core virtual machine, in turns, a fill and its answer took 1,062, 1,096 and 1,016 ns with both pairings, and 1,033, 1,025 and 1,047 with the one. The guess that bit sets
and scans were what made the small one quick was wrong.

The bound is n log n in the legs and the pairs made. The order itself can make more pairs than there are legs: if stock lets each of m large shorts
in turn take over the same k small longs, there are m x k. Each moves at least a contract, unless holdings are fractional.

## Choices within the formulas

- **One spread, charged the lesser of two sums.** All pairs whose expiries allow it form one spread, which is how a butterfly
  or a box gets its offset. One far wing would then raise the whole spread to its shorts' naked figures. So the other side
  of the comparison takes each pair at its naked figure or its width. That is itself a lawful pairing, and it keeps a
  spread from ever costing more than its legs.
- **The house multiplier spares min(charge, long options' value).** Sparing the longs' whole value would make a debit spread
  cheaper as the multiplier rose. A property test holds the multiplied part, too, at no more than that of the legs alone.
- **An expired short can be covered.** Otherwise every covered call writer would be called on the morning after expiry,
  before the assignment is loaded.
- **Stated rates.** A rate at its default value may or may not have been stated, and leverage must tell. A bit for each such
  rate is stored only when it is set, so old instruments keep their bytes.
- **One expiry in a collar.** Version 2 let the put expire later, which gave a collar's relief where a broker sees a covered call and a put.
- **Morning settlement is stated.** A symbol's root hints at it, but names are the user's own, and the list of such roots changes.

## Wrong guesses

- Stock first covered any number of units, so 95 shares covered 95% of a call. The published case for that is a naked call.
- Moving a short to a nearer long first came before the stock's turn, and gained nothing, as it took the puts of collars.
- A floor of zero under the requirement looked harmless for version 1. The property tests give currencies negative marks, and
  the book's sweep then missed crossings, as it compared totals without the floor.
