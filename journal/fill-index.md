# The fill index

## The problem

The [conflict window](fill-identity.md#the-conflict-window) lasted 5 s at peak, or 16,384 scattered fills. On a real
cluster, 33,000 other fills were enough for a bust of 1,000 shares to undo a fill of one, and for a new fill under an old
number to be answered `duplicate`. The aim is 500 million fills. That is 4 GB or more, which can't be in snapshots, yet a
bust changes balances, so its verdict must be the same at every replica and in every replay.

## Getting a local finding into replicated state

These were weighed by reasoning, and only the last was built.

| Design | Trouble |
|---|---|
| Every replica reads its own index as it applies | The ledger waits on a disk, and a replica with a gap can't apply at all |
| Look up before journaling | The node can't know without the ledger which of a batch's numbers are old |
| Save the bust in suspense, and let the leader journal a check | A wrong bust has been answered `saved` by then. A new leader must find the unfinished checks |
| Change nothing and hold the reply; journal the input again with its original (chosen) | A second commit for each old bust or conflict |

The chosen one leaves no state between its two steps. If the node dies, the sender has had no reply and sends again. What
the index finds can't go out of date, since a number that is taken never changes hands. A true repeat, which is the bulk
when a file is loaded again, needs no second step.

An index must tell "not here" from "don't know". So the shard counts its originals, files are named by the span of that
count, and "not here" needs the whole span. The reach moves in eight generations, each with the highest number of every
source before it. That tells another shard's number from a forgotten one, and errs only towards "could not compare".

## Is a 32-bit fingerprint enough?

For the content, yes: a comparison is with one original, so a wrong bust passes once in 4 billion, however many fills
there are. For the time, no. A bust dated on the other side of a split undid the wrong number of shares. The time can't
go into the fingerprint, since repeats and busts often carry another. So it is stored beside it, for about 3 bytes, and
the fill is undone at that time.

## The originals in memory

I first meant to widen the window's pages with times, and to index the pages that it dropped. That would have nearly
tripled the ring and its share of each snapshot. A log in order of arrival, with hash chains as in an LZ77 compressor,
needs no removal, and its full blocks go to the index without a copy.

All figures here are from a shared 32-core AMD EPYC machine with a load of 15 to 90, so they are noisy. This one times
`Identities` alone in thread CPU time: six sources, a repeat for every four fills, two runs of 15 rounds.

| ns a fill: least; median | Consecutive | One in ten |
|---|---|---|
| Pages | 23, 24; 43, 40 | 102, 160; 119, 181 |
| Log and chains (chosen) | 24, 24; 28, 30 | 35, 42; 47, 80 |

`FrontSpeed`, run beside the last release as this change landed, could not tell them apart. Its steady rounds took 86 to
124 ns a fill against 82 to 168 with `1 3000000`, and 113 to 226 against 154 to 225 with `10 4000000`. It has no index
behind it. On a node that adds two queued tasks for every 4,096 fills, and the index's own thread.

## What is kept where

| Originals | Where |
|---|---|
| The latest 262,144, less up to 4,096 | In memory and in snapshots: 8 MiB |
| At least the latest 536,870,912 | In each node's [fill index](../docs/storage.md#the-fill-index), on disk |

The node that took the input looks it up before it replies, and asks its peers where its own index has a gap. Anything
but a true repeat that needed the index is journaled a second time, with what was found, so it takes two journal positions.

## The files

A file is a hash table that is written once, and files are never merged. Each keeps its sources' lowest and highest
numbers in memory, so a number that rises with time is sought in one file. `IndexBench` with 500 million fills and a heap
of 128 MiB:

| Numbers | Time on the index's thread | Disk | Resident at 100 and 500 million | Opening | One look-up, cached |
|---|---|---|---|---|---|
| Consecutive | 52 s, 61 s | 4.07 GB | 187, 190 MB | 45 ms | 0.07 to 0.16 ms |
| One in ten | 75 s, 79 s | 4.31 GB | 188, 194 MB | 48 ms | 0.06 to 0.16 ms |
| Hashes | 323 s, 324 s | 9.35 GB | 191, 195 MB | 57 ms | 4 to 8 ms |

Hashes are sought in all 477 files. A Bloom filter for each would cost 600 MB of memory, and the set of such numbers fills
the heap long before 500 million, so they are left slow. The first version parsed a bucket for each look-up, and I expected
1 µs for each of a batch in order. With six sources in turn it took 3 to 5; decoding each bucket once gave 0.5 to 1.3.

With `Identities` feeding the index 800 million fills, the files stayed between 4.6 and 4.9 GB from 600 million on, and the
process at 280 MB. The fill 500 million back was found at every check, and the one 650 million back was called unknown.

A file that is not full is written at each snapshot, and replaced by a longer one later. Cutting a file there would have
made one every few seconds on a quiet shard, for years.

On a local cluster with 24 million fills, a node with an empty disk served after 7.1 s, lacking 18.5 million originals. It
gave the right verdicts at once through its peers, and had them all 12 s later. Another time the node replayed all 24
million from the journal, and served after 7.7 s.

## Ready only with the copy

A node used to be ready while it still copied the index, since its peers answer for its gaps. Three nodes that were replaced in
turn, each once the last was ready, lost the index for good: 18 of 20 new fills under old numbers came back `duplicate`.

Waiting for a whole index would keep every node unready for ever once all three share a gap. Giving up after some silent
tries would take a busy peer for an empty one. So a peer now says that it lacks a span, and a node is ready once both have, or
its partner has. Java clients do not wait for this, as the answers are right meanwhile.

## What it does not do

Shards don't wait for each other, so two senders can save one number in two shards at the same moment. Both fills are
booked. A client settles a number before it sends it to a second shard, which catches one sender's mistake.
