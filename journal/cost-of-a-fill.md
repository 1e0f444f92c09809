# What a fill costs a node, outside the engine

## The limit

On the 8-core virtual machines of [balancing.md](balancing.md), a load that waits for the one before takes 115 ns in 4 MB and 200 to 300 ns in 256 MB. So the shared cache is of little use.
Loads that overlap take 10 to 17 ns each, also on seven cores at once. A path's limit is therefore about 12 ns for each line that it touches.

| Thread | Lines, by a count of the code | Limit, ns | Measured in a node, ns |
|---|---|---|---|
| A worker | About 45, some of them hot | 540 | 1,900 to 2,800; 1,230 to 1,480 alone |
| `ledger` | About 8, with the rings that it writes | 100, and some 60 of arithmetic | 300 to 400 at the median; 400 to 550 on average, with preemption |

Neither is near its limit. Both profiles are flat, and nothing below closed the gap.

## Kept

| Change | Gain by itself |
|---|---|
| The `ledger` thread reads a batch's accounts, prices and ceilings ahead | Its time for a fill went from about 0.16 of a worker's to 0.135, on the same machines in different runs |
| A resent batch is compared with the fill index as numbers and fingerprints | Not measured. It had made a dozen objects for each fill, about 30% of a leader's allocation during a resend, of which the index's own remain |

The second also mended a bug. The old check went through the code that books a fill, where an option's repeat with a later time brought a split on, at that replica alone.

## Tried, with no gain

The first five rows are `EngineBench`. Those for the JVM are means of six machines, each of which ran every option. Those for a fill are its time over the epochs', which holds steady on a noisy machine.

| Change | Result |
|---|---|
| The JVM's usual inlining, in place of `node.options`' limits | 98 ms an epoch against 101, which is within the noise. The limits stay, for [start-up](start-up.md) |
| No safepoints in counted loops; less unrolling; AVX2; the parallel collector | 100; 107; 99; 98 |
| Reading 32 or 128 fills ahead, in place of 64 | 0.74 and 0.79, against 0.74 |
| Reading one line of a hash table ahead, in place of two | 0.74 |
| Hash tables at most half full | 0.72, for half as much memory again |
| Marking at 68% of the heap, in place of 55 | At 300,000 fills a second half of the collections were mixed ones, where two thirds had been at 400,000. They still took 12 to 33 ms, against 6 to 13 for the others |
| The same, promoting after one or three collections | A third were mixed, but a pause during the load took 85 ms, which is an election's timeout |
| A goal of 10 ms, with mixed collections only of regions at most 50 or 60% live | Mixed ones took 10 to 20 ms on the better machines, but the old generation crept up to where the heap must grow |

## Wrong guesses

- That the load generator was the limit, as it takes 1.7 µs to make a fill. Its delay had been counted for each batch, which hides a burst. Counted for each fill, its p99 was still 1 to 3 ms
  unless the client held fills back. Making fills ahead of their time was written, and dropped.
- That a fill mostly waits behind an epoch. It mostly waits for admission.

## What is left

- On a node that lags, flags for late ticks took 16% of the workers' time, which makes it lag more. Most of that is `DoubtedMarks.search`, again for each large account after each change.
- A fill's lots and holders are about 15% of its cost in a worker, and no answer needs them. They could wait until a burst has passed.
- Sleeping and waking is about a tenth of a node's samples, at 19,000 switches a second.
