# The store of identities

## The problem

[Text identities](text-identities.md) were a log and a hash index in scratch memory. Every snapshot wrote the whole log, and every start
indexed it again. A trade date was full at 80 million, which is 200 s of the peak. At 42 million a snapshot took 1.85 GB and a start 60 s.

A day is a billion. Their verdicts are replicated state, so a node can't answer "don't know", as it may for
[an old numbered fill](fill-index.md). And nearly every look-up is for a new id, so absence is what must be quick.

## RocksDB or our own files

Both looked up and added batches of 500 new keys of 19 bytes, with values of 20, on 4-core virtual machines (AMD EPYC, 16 GB).
RocksDB had 24-bit Bloom filters, a filter on its memtable, no compression and no write-ahead log
([the prototype](prototypes/RocksIdentities.java)). Ours is `StoreBench`. These are single runs, in ns for each id.

| With 20 million stored; ours with 50 | Rising ids: caller; background | Random ids |
|---|---|---|
| RocksDB, levelled | 1,750; 2,900 | 3,350; 4,700 |
| RocksDB, universal | 1,990; 1,800 | 4,490; 2,200 |
| RocksDB, hashed memtable, which stalled for 5 to 9 s | 4,000; 5,000 | 3,630; 4,400 |
| Our own (chosen) | 140 to 160; 230 to 440 | 270; 470 |

RocksDB's look-ups alone took 750 to 1,300 ns, and I tuned it no further. It also could not run on the simulated disk, and its files differ between
replicas, so a returning node would fetch a whole checkpoint.

## The design

**The log is the state, and the index is not.** The log keeps its old bytes, and is cut into segments of 8 MiB at offsets that follow from the journal.
A snapshot has each sealed segment's digest, and the open one's pages. So a small log hashes as it always did, and the released recordings pass unchanged.
An old snapshot is simply a long open segment, sealed as it is read: that is all the migration there is. The digest is in a segment's name, so any peer, backup,
archive or parent shard has the same file, and one from another history is never used. A folder that is rebuilt keeps its segments.

**Each node makes its own index,** as sorted runs of a 56-bit hash and an address, each with a Bloom filter, merged four to one. Only those 16 bytes are
ever rewritten. A hit is checked against the record: a billion random ids had two or three pairs with equal hashes. Filters are mapped and checked in chunks at first
use, so a start reads only headers. Fetching runs would save an empty node little, since it indexes faster than it fetches.

**A node that lacks a segment does not start its ledger.** It goes on journaling until its log is full, and then takes a newer snapshot, which needs few more segments. Asking
peers for verdicts meanwhile would put a round trip into the ledger's thread. A new shard copies its parent's files before the fork, so the accounts that move wait only for the last few.

**Damage restarts the replica.** The first version exited. Blocking the ledger until the file is back would keep the node's vote, but the simulator
could not run that. Loading a new ledger in place would leave every reply that the old one owed unanswered.

## What each step gained

The roofline for a new id is one cache miss for the newest records and one for a filter, overlapped, with 43 bytes appended: about 100 ns. For ids with no order, nothing
can prove absence in less than some bits for each, so memory that is both flat and free of disk reads exists only for ids that rise.

| Change | Caller's ns for each id, or as stated |
|---|---|
| A ceiling for each series of ids: one above it needs no filter | 150 against 380 to 720 for random ids, and no filter is resident |
| Four times the chain heads once a backlog forms. Chains that never ended had set every bit of their heads | Rising: 490 to 150 |
| A loop that only loads the filters' words. With the test in the same loop, few misses overlapped | Random at 20 million: 410 to 230 |
| One filter on the heap for the small runs | Random, at 100 and 200 million: 360 and 540 to 250 and 340, and a third of the disk reads. At a billion no gain showed |
| A repeat is first sought just past the last. A second pattern in the filter says whether the run has a later record | One read of the index for each page, and not each id. 1 to 4 µs, against 40 to 230 for scattered ones |
| The same for a replay (below) | `recompute` over 1.6 million: 13 and 15 s to 8 and 10 s. Restarts under load showed no gain above their noise |

Two guesses were wrong. I blamed the slow probes on a store whose address hung on the last load; removing it gave under a tenth. And I blamed the TLB: writing filters in aligned
pieces of 2 MiB did get them mapped as huge pages, but gained nothing on these machines, so it went.

One fault showed only in a real cluster: an idle node with 91 million ids took 43 s to start. The newest run had been merged after the snapshot, so it held every id that the
replay was about to add. Each one passed the filter and read the index, which was part of that time. The benchmark had always restarted from the log's very end.

## A full disk

`StoreBench FOLDER KIND 350 50 0` fills 21 GB as fast as the disk allows, with a heap of 1 GiB, and starts the store again after each 50 million.

| Millions stored | 50 | 200 | 350 |
|---|---|---|---|
| Rising: ns for each id | 157 | 160 | 160 |
| Random: ns; new ids for each read of the index | 267; 530,000 | 568; 15,000 | 813; 7,700 |
| Anonymous memory, MB | 1,121 | 1,126 | 1,127 |
| Mapped filters for random ids, MB | 202 | 792 | 1,388 |
| In a snapshot, KB: digests; the open segment | 2; 2,647 | 8; 2,201 | 14; 1,755 |
| The store's start, ms | 47 | 35 | 30 |

It sustained 1.1 to 2.9 million a second, which the background thread limits. The heap takes another 4.5 million before the ledger is held back. At a steady 400,000, an id cost 135 ns
if rising and 286 if random, and a batch's p99 was 0.15 and 0.4 ms. A process's first backlog costs one pause of about 35 ms, to rebuild the chains.

The disk could not hold a billion, so two runs deleted the segments and kept the index. With a billion random ids, one cost 910 ns without the shared filter and 1,230 with it, on different machines, and one in
1,800 or 2,400 read the index. They had 19 runs, as there was no room for the largest merge. That misses the aim of 300 ns and no disk wait. Each large run costs a miss of 30 to 50 ns, and errs once in 10,000.
Fewer runs would take more writing, and a ribbon filter would err less for the same bits but is much dearer to build. Neither was tried.

## In nodes

Three nodes and the load shared one 8-core machine, with `bench --scale 0.05 --ids text`. At 150,000 fills a second, one node was killed and started about every minute.

| Millions stored | 9 | 19 | 27 | 34 | 42 |
|---|---|---|---|---|---|
| Ready again, s | 21 | 30 | 13 | 15 | 16 |
| A snapshot, MB | 16 | 12 | 18 | 14 | 17 |
| The leader's anonymous memory with a heap of 2 GiB, MB | 2,302 | 2,306 | 2,307 | 2,312 | 2,313 |

A start does not grow with the store, but it replays up to the 8 million executions between two snapshots; with no fills at all it took 2 to 5 s. The rate held, and no answer was wrong.
With an empty disk the node was ready after 62 s, with 3 GB. It then fetched one file at a time, which also cost the far site a round trip for each. It now keeps 4 MiB under way across files, and
on an idle cluster fetched 16 million ids in 5 s. At 400,000 a second the machine was overloaded, and took 275,000. A restart then took 85 s, and all 91 million were still right.

A store of 5 million that 0.3.0 wrote started in 10.8 s under this release, against 8.5 s under its own. All 5 million were then repeats.

## One store, two formats

Numbered fills' originals share the folder, the thread, the transfer between peers, backups and forks, but keep [their own format](fill-index.md#the-files). It takes 8 bytes and 100 ns of
background work for a fill, where a record and its index here would take about 37 bytes and 300 to 500 ns. A number is known to be new without any file, so they need no filter, and a node
can serve while it lacks them. That is reasoned from the two benchmarks: I did not build originals on these logs.

## What it does not do

A file is checked only when it is read or sent. A repeat whose pages are not cached makes the ledger wait for the disk. A backup of a node that is still fetching lacks what the node lacks.
