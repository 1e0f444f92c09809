# Fill identity

## The problem

The same fill can arrive at several sites, out of order, minutes late and after a cold start. A high-water mark would
acknowledge a late fill and drop it, so the shard has to keep the set of numbers seen. That set is replicated state: it
sits on the apply thread's single thread, which should take 5 million fills a second (200 ns each, for everything), it goes into
every snapshot, and replicas compare hashes of it. Telling a `conflict` from a `duplicate` needs each fill's content too,
which can only be kept for a while.

## The set of numbers

`IdentityBench` (commit ec5bcb7, removed since) offers 20 million numbers from one source, a tenth of them repeats. Times
are three rounds on one core of a shared AMD EPYC machine, and noisy. No range was settled, and `runOptimize` was not called.

| Design | Consecutive, ns a fill | Bytes | One number in ten, ns a fill | Bytes |
|---|---|---|---|---|
| Agrona `LongHashSet` | 83, 74, 71 | 268 M | 83, 68, 58 | 268 M |
| `Roaring64Bitmap` | 90, 84, 40 | 2.3 M | 118, 60, 72 | 22.6 M |
| `Roaring64NavigableMap` | 26, 23, 28 | 2.3 M | 42, 40, 48 | 22.5 M |
| Ranges, and a Roaring container for each other block (chosen) | 30, 29, 69 | 17 k | 27, 19, 20 | 22.8 M |

On consecutive numbers `Roaring64NavigableMap` was the fastest, and it is one library call. Speed did not decide it. Two
things did, both by reasoning rather than by trial:

- **A settled range may be 2^63 long.** A Roaring bitmap makes a container for every 65,536 numbers of a range, so one
  small, valid record would run all three replicas out of memory, and again at each restart. Ranges had to be kept apart.
- **The hash must not depend on history.** A bitmap stays small on consecutive numbers only if `runOptimize` is called,
  and then its bytes depend on when that was. With ranges at hand, a full block simply becomes a range, and a block's
  stored layout follows from its numbers alone.

The last column shows why settling exists: a shard that sees one number in ten pays 10 bits a fill in any of the bitmaps,
which is 44 GB a day at 400,000 fills a second.

## What a source costs

| A source's numbers in one shard | Memory |
|---|---|
| Settled, or consecutive | About 100 bytes for each unbroken range, plus up to 8 KiB at each end |
| Unsettled, with gaps | 1 bit for each number spanned or 2 bytes for each number seen, whichever is less |
| Unsettled and more than 65,536 apart, such as hashes | About 120 bytes each, so number such a source's fills, or close it often |
| Closed | The source's name |

## The conflict window

This is the first version's window, which old journals still replay through. [The fill index](fill-index.md) replaced it.

| Design | Consecutive, ns a fill | One in ten | Memory |
|---|---|---|---|
| Exactly the last 2 million fills: a hash map and a ring | 207, 202, 213 | 194, 198, 170 | 84 MB |
| Pages of 64 consecutive numbers, dropped oldest first (chosen) | 48, 20, 12 | 79, 38, 30 | about 12 MB, by count |

The exact window is the easier promise to state, but its two cache misses a fill would use the apply thread's whole budget. Pages
are written in order. Their price is a window that shrinks as numbers thin out, down to 16,384 fills.

Plain first-in-first-out has a hole: a slow source, such as cash, writes into an old page, which may be dropped the next
moment. A page in the older half therefore goes to the back of the queue when written. True least-recently-used order was
ruled out, as it costs a list operation for each fill when sources alternate, and skipping that by a cache would make the
order depend on the cache, which a restored replica doesn't have.

The first version kept the queue in a `LinkedHashSet`. I guessed 0.2 ms to freeze it for a snapshot, and the apply thread's
longest task during a snapshot measured 7 ms in both warm rounds. The queue is now a ring with the masks beside it, frozen
by two array copies; the longest task was then 2 and 5 ms, on a busier machine. The pages have since moved into the ring
itself: see [the apply thread](front.md).

## Inputs without a number

- **Opening positions** count once. I first wrote a bitmap for each account and book in the apply thread, which by estimate
  would have added 50 MB to the heap and 20 MB to each snapshot. The margin engine's lots had a spare bit for it, so that
  version was dropped before it was ever run. The cost is that a receipt for opening positions waits for the partitions.
- **Terms** have only their batch's request id. The shard remembers which inputs of the batch took effect, not just the
  id: otherwise a retry after a lost reply would turn a refusal into `duplicate`, which reads as success.

## Suspense

Facts are never refused, yet every queue is bounded, so one has to give way. At a million waiting inputs the shard refuses
the next and leaves its identity free. Pushing back instead would deadlock, as the definition that empties suspense comes
through the same journal. A definition applies all that waited for it in one step, and the shard takes nothing else meanwhile.
