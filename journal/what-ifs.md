# What-ifs that value only what they touch

## The problem

A what-if copied the whole market on the `ledger` thread, and then valued the whole account twice by the reference calculation. One ran at a time.
At scale 1 the largest account's took 730 ms, and cut eight other callers from 447 calls a second to 9.

## The design

Equity and charges add up over netting sets, in each currency, before anything is rounded. So the supposed totals are the engine's exact totals, less the affected lots as they are, plus
those lots as supposed. The worker copies only those lots and their instruments, between its steps as for a read. The reference calculation values both versions on another thread.

- The lots need not be closed under netting. A part of an unchanged set is subtracted and added again.
- If the part's flags change, as when a trade closes a suspect position, the call starts again with every lot. An answer's reasons are ordered and cut short, so they can't be subtracted.
- A move of every stock, or of an exchange rate, needs every lot. Past 16,384 lots it takes its turn with exports.
- Calls take turns by account, 32 accounts at a time, and those of up to 256 lots have their own thread.

The limit is one scan of the account's lots, about 1 ms for 300,000, plus 7 µs for each affected lot.

Booking the trade in the engine and undoing it was not built. It would be quicker, but a fault in it would corrupt live answers, and it can't suppose prices.

`RandomWhatIfs` compares an excerpt with the whole calculation throughout `BookEqualsReferenceTest`. It found one mistake: a currency that had been redefined as an option on a repriced stock.

## A move of the largest account

A move reprices every option that the account holds, so it can't take 5 ms. By the reference calculation it valued the account twice and kept every lot's working, and on a heap of 2.8 GB it once ended in a 503.
A move with no trades now takes the path of a stress, which prices each instrument once, on the lent threads, and sums in longs. At scale 0.5, on four cores that also held three nodes and a feed, that took 0.35 s, 95% of it in pricing the market.

## The scan, and details

These are at scale 0.5, where the largest account has 150,000 lots, by HTTP with no feed, in single runs on four shared cores.

| | Before | After |
|---|---|---|
| A what-if of one trade: the call; the worker's CPU, ms | 5.3; 2.9 | 1.6; 0.43 |
| A detail: the call; the collector's CPU, ms | 753; 348, with cold code | 310 to 380; 103 to 141 |

The scan had tested each slot of the hash table for emptiness first, a branch that can't be predicted. A detail had kept and sorted every position, and now keeps only its page.
A small account's what-if costs a node about 0.4 ms of CPU, of which a tenth is the calculation.
