# The firm-wide stress

## The problem

A desk wants every account under a shock in under 2 s, at 9 million positions, while the node carries peak traffic. The
figures must be what-if's to the cent, or two screens disagree about who breaks. What-if uses `Reference`, which is built to be read.

## Options

Times are for `POST /v1/stress` at -20% on the book of `bench load --scale 1`, with no traffic, on a shared 32-core machine
whose load average was about 40. CPU is the whole node's.

| Option | Time | CPU | Verdict |
|---|---|---|---|
| Shock the live books, copy the totals, and put the marks back | Not built | | Every position is repriced twice on the threads that take fills |
| A second set of books that follows the journal | Not built | | Doubles the heap and the cost of each fill, for a rare question |
| Pass each frozen account through a scratch `Book` at the shocked marks (commit 89506db) | 9.5 to 13 s on one thread | 16 to 18 s under a profiler | No rule is written again, but three threads could not reach 2 s |
| One pass in longs over each frozen account (`Appraiser`) | 1.3 to 1.4 s on three threads | 3.7 to 4.5 s | Chosen |

I expected the scratch book to take about 4 s of CPU, as it is the fast engine. It is fast at following an account, and
pays for that when it meets one: half of the time went to building indexes by instrument and family, a fifth to taking
them down, and a fifth to packing and unpacking the account. A stress uses none of them.

## The design

The partitions freeze each account, as for a snapshot, and value it from a copy of the totals, which gives the real figures
and the flags. `PricedMarket` works out each instrument once: its shocked mark, its charges alone, and its gains. It also orders
the instruments so that whatever nets together is adjacent. An account is then one sort and one pass.

The cost is a third place that sums charges. It shares the pairing and every formula for a unit with the other two. Whatever
is awkward goes to `Reference`, one netting at a time: cash, fractions, overflows, options under a house multiplier, and version 1.
The random days of `BookEqualsReferenceTest` hold it equal to `Reference`, and on the scale 1 book 8,050 accounts, the worst 50
among them, equalled their what-ifs.

## What is left

Beside 5,000 fills and 150,000 ticks a second, at a load average of 75, it took 2.7 s. A node's first stress runs cold code and takes
about twice as long. Over a quarter of the CPU is on one thread, which ages the answers, prices the market and sorts.

A large stress is always marked stale, since its prices are over 250 ms old on arrival. Leaving that flag off would have been the
only exception to the freshness promise, so it stays, with the reason `slow_call`.

## Over HTTP

| 9 million positions in one shard, four threads | Seconds |
|---|---|
| A stress of -20%, with no traffic | 1.4 to 1.6; 2.7 for a node's first |
| The same, beside 100,000 fills and 375,000 ticks a second | 1.9 to 2.6 |

These are five calls each over HTTP, for the first rows, on the accounts of `bench load --scale 1`. All three nodes shared a 32-core machine
with other work, whose load average was 15 to 25. A stress has not been timed beside the whole peak.
