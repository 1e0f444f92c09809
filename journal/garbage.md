# Collector pauses

## The problem

On 8-core machines at peak, seconds without a collection had a fill-to-answer p99 of 13 to 15 ms, and seconds with one
had 25 to 40. G1 paused for 14 to 22 ms every 2 to 4 s. [Concurrent collectors](wait-to-know.md) had measured worse.

## What a pause is

From `-Xlog:gc+phases=debug` at scale 1, with a 3 GiB heap and 8 collector threads:

- Nearly all of it is copying survivors, and scanning 20,000 to 50,000 cards of the old generation that point at them.
- Survivors grow by about 12 MB a second. Most of them survived a second collection too, and so were copied twice.
- After a slow pause, and for mixed collections, G1 shrank eden to about 100 MB to meet its goal. It then paused five
  times in 2 s, and each pause was hardly shorter.

I expected the allocation rate to be the lever. But a profile was flat, with no site over 6%, and a pause's work follows
what survives, not what was allocated.

## Options

One run each of 60 s, on 16 cores of a quiet machine for the three nodes and the load. All four were overloaded, and
acknowledged only 127,000 to 167,000 fills a second. Ranges are over the three nodes, and times are in ms.

| Least young size, survivals before promotion, marking threshold | Pauses | Median | Longest | Sum | Longest before the run |
|---|---|---|---|---|---|
| G1's choice, 1, adaptive | 16-17 | 14-18 | 21-31 | 254-279 | 55 |
| 768 MiB, 1, 60% | 11-14 | 14-16 | 22-27 | 180-224 | 89 |
| 768 MiB, 0, 60% | 12-15 | 12-14 | 19-26 | 151-195 | 83 |
| 1,152 MiB, 0, 50% | 8-11 | 13-14 | 18-19 | 108-150 | 77 |

Promoting at once with no least young size was tried on a busy machine. Eden stayed small, so short-lived data was
promoted, and the old generation reached 2.0 GB where it had reached 1.4. So nodes that share a machine keep the old flags.

## Chosen

A node with a machine of its own has a young generation of at least a third of its first heap, promotes at once, and
marks at 55%. Three needless allocations went too: spare room in a partition's share of a body, a copy of each column of
marks, and an iterator for each fill. Their effect was not measured apart.

Two runs each of 36 s, on 32 quiet cores, with 300,000 fills a second offered:

| | Pauses a minute | Median | Longest | Paused, ms a minute | Longest before the run |
|---|---|---|---|---|---|
| Before | 20-22, 20-23 | 14-16, 13-15 | 20, 22 | 285-312, 303-343 | 42, 43 |
| After | 10-15, 10-12 | 14-16, 11-13 | 19, 17 | 128-213, 125-150 | 57, 51 |

Pauses are half as frequent and barely shorter. The price is longer pauses during start-up and a bulk load, where they
can pass the election timeout. Resident memory stayed at 3.3 GiB.

These runs show no effect on fill to answer. The second pair acknowledged only 200,000 fills a second, with or without
the change, and the first pair was stopped before it reported. That was my mistake, in every run here: I told each node
that the machine had 8 cores, and as three shared it, each started one book thread instead of five. The runs are also too
short for the new flags to reach a mixed collection. Heaps above 3 GiB were not measured.

## Growing the heap

On virtual machines a first touch of memory took about 2.5 ms a megabyte, and a heap that is touched at start is also touched as
it grows, inside a pause. With only a least young size, G1 enlarged eden until the heap had to grow: one pause took 89 ms. The
young size is now fixed. At scale 1 pauses are then 2.5 to 8 ms, every 3.5 to 6 s.

The scale-10 book has about 3 GB live at each node. Starting from 3 GiB, every node grew in steps of 60 to 600 ms, once 1,042,
and nearly every shard changed leader. The heap then stayed so tight that marking never stopped.

| First heap; young | Fill to answer p99 at A; at B, one run each | Growth |
|---|---|---|
| 3 GiB; 1 | 44; 53, and 36; 80 | In the load or the warm-up, and again when a site returned |
| 9 GiB; 2 | 58; 40 | None |
| 6 GiB; 1.5 (chosen for several shards) | 41; 954, with one node at B lagging throughout | One node in the four that I read, when its site returned |

I expected the larger heap to shorten the tail, and it did not. It is kept for the elections that it avoids. Touching the heap from
Java, so that growth would not be touched in a pause, was not built. One shard with a wide book still has to be given its size.

## Not done

A log entry is still copied several times on its way to a peer, and `Postings` keeps its references as longs.

## A heap that shrank

In long runs a follower was once stale for half a second, at about its first snapshot. The collector's log shows the cause. Promoting a snapshot's
garbage takes the old generation past what the first heap has room for, and a pause in which the heap grows touches its new pages. At `4996ea1`, with a
3 GiB heap, every pause over 100 ms was one that grew the heap: 102 to 691 ms, for 16 to 176 MB each. Other pauses took 6 to 90.

A first heap of an eighth of memory, 4 GiB here, should have ended that. It made it worse, with pauses of up to 914 ms. With no least size, the first marking found
the book still empty and gave half of the heap back. `MaxHeapFreeRatio=100` keeps it. A book that outgrows the first heap still pays these pauses once.

That was not all. With the heap fixed, at scale 0.5, the first snapshot under load still came with 7,500 and 28,000 stale answers in two runs, and no pause over 15 ms in the one whose log I read.
Every node used about two more cores in that second, and later snapshots showed no such step: three minutes with several of them had 110 stale answers in all. So the
cause is code that runs for the first time. I guessed at hot methods thrown away for branches that a snapshot takes first, and ran with `PerMethodTrapLimit=0`
and `PerBytecodeTrapLimit=0`. That was the run with 28,000, and the step in CPU was the same. A flight recording [later confirmed](start-up.md#the-first-snapshot) the guess all the same.

## A tight heap

With the engine of 0.4.0 about 1.9 GB is live at the peak, in a heap of 3.5 GiB that must stay under 4. A load leaves another 0.9 GB of outgrown arrays. The fixed young
generation then left mixed collections no room, and the heap grew inside them: pauses of 240 to 650 ms on every node, and six changes of leader in one load.

Each row is one run on an 8-core virtual machine at `--scale 1`, within three minutes of a load. Builds and hosts differ between rows. Times are in ms.

| Collector | Median pause | Longest | Paused, ms a minute | The heap grew |
|---|---|---|---|---|
| G1 as it was | 18 to 24 | 650 | 350 to 490 | In the load, and at a start |
| A young generation of 5% | 14 | 65 | About 1,900 | No |
| **Young of 4 to 22%, a reserve of 12%, 16 mixed collections a marking** | 20 to 24 | 64 | 530 to 640, with snapshots twice as often | No |
| The same with 32 | 13 to 20 | 52 | 340 to 620, and the young generation was halved | No |
| The same with 16, and a reserve of 7% | 20 | 152 | About 400 | Once, after three minutes |
| Generational Shenandoah | Under 1 | 7 | 30 to 60 | It was fixed |

So the chosen options end the long pauses and those elections, and do nothing for the usual ones. Not unloading classes took a remark from 13 to 22 ms down to 2 to 9.

I expected Shenandoah to win now that the engine is flat arrays. It took 0.35 cores, and a fill 2 to 11% more CPU at the two metro sites. In seconds with no snapshot the median second's p99 at the leader's
site was 65, the same as in G1's seconds with no pause, and 69 in those with one. In a snapshot's seconds it was 281 against 85, though the far node's host was disturbed in that run.
Its old pool also threw `InternalError` when asked for its usage, which stopped a node. Under ZGC, with no huge pages or short references, a fill took 23% more CPU in one overloaded run.

### What survives

A pause that is only young takes 7 to 11 ms. A mixed one copies 50 to 170 MB and scans 50,000 to 90,000 cards. In a sample of 127 objects that had survived:

| Source | Objects | Now |
|---|---|---|
| Shelves, each packed into a new array | 50 | Packed in place, if a quarter is then free. At an eighth, packing took 14% of the workers' time in a start |
| Accounts' tables that grew; paired nets' blocks | 20; 19 | As they were |
| Blocks of originals that the fill index kept | 19 | Copied into the index's own memory |

Their gains were not measured apart. Together with the new options, a young pause copied 16 to 27 MB, where it had copied 52 in the one that I read.

### What is left

The old generation stays at 2.6 to 2.8 GB, as garbage in regions that are over three quarters live is left there. So nearly every collection is mixed. Less live data would end that, or
2 GiB more heap. State outside the heap was not built: the arrays that are copied are those that grow, and they would need an allocator of their own.

The benchmark's book grows by about 50 MB a minute, since an account keeps each lot that it has traded flat. A long run must therefore outgrow the first heap, and on these machines 32 MB
of growth paused a node for 152 ms, which is an election. A way out is to let a marking commit more heap untouched, and have a thread touch it with `madvise`. It was not built.

## Short pauses

With the sheet engine, nodes that shared a 32-core host paused 95 to 108 times in a run at the peak. The median pause was 7 to 10 ms and the longest 20 to 43. The aim is 10 ms at most, in no more than the 3.4 GB that 0.5.0 kept resident.

### What the pauses were

Nearly every collection was mixed, and copied 50 to 100 MB, because G1 took at least an eighth of its candidates at a time, in regions of 16 MB. The two or three collections after a snapshot began copied 140 to 220 MB each.
Only about 15 MB a second really survives. A thread copies about 1 MB in a millisecond, so the limit is about 3 ms with eight threads, of which 1.5 is fixed.

A heap dump gave the owners of the live data, in MB: lots 242, the index of nets 170, the engine's slabs 135, the journal 133, holders 86, dated opening rows 84, pages 57, opening quantities 46, and originals 46. The 600,000 `TreeMap`s were only 29.

I expected to move lots and holders into slabs. But they leave only a few megabytes of garbage a second, and slabs would need a compactor of their own to do what a mixed collection does. That was not built.

| Change | By itself |
|---|---|
| Regions of 4 MB, a young generation of at most 160 MB, 32 mixed collections for a marking, and at most 8 threads | A mixed collection copies 20 to 40 MB. The engine's slabs are humongous, so they are never copied |
| Empty maps are shared, and a frozen account shares its provenance until that changes | By count, a million fewer live objects, and 5 objects for each frozen account where there were 14 or more |
| Accounts that fills froze are encoded in slices | Their chunks, most of 71 MB, no longer wait in the heap for the disk. Not measured apart |
| Dated rows are merged and no longer sorted | They were the largest allocator on the `ledger` thread, at about 200 MB for each snapshot |
| The time spent in collections no longer enlarges the heap | A restarted node ends with 2.0 GB of heap and as much resident. It had 3.9 and 2.8 |

### Marking for ever

My first options marked at 78% full, and enlarged the heap when a marking found it 85% full. The heap settled between the two, and marking took 0.84 of a core. G1 in JDK 25 does not count that cost when it sizes the heap.
With no gap between the two limits, every marking would enlarge the heap a little, without end. So `HeapGrowth` raises `MinHeapFreeRatio` only for 15 s after a marking. There were then 2 markings in 70 s, and 3.2 GB resident.

### A crash of my own making

I also had a thread touch the part that the heap gains, by address, as it does the initial heap. I had reasoned that G1 commits regions from the lowest address up, and a test agreed. But when it needs one region in a pause, it takes the highest.
A node that started with 240 MB and loaded the whole book crashed twice in two tries. That code is gone. The initial heap is safe, since it is committed in one piece and never given back.

### The stall at each snapshot

With short pauses, the worst second's p99 at a snapshot was still 400 to 790 ms in three snapshots of four, against 40 to 70 between them.

I suspected the disk. Three processes that each wrote 185 MB, with a sync every 512 KiB, took 0.5 s, and the longest sync of a journal beside them was 7 ms. `O_DIRECT`, dropping the pages and pacing the writes changed nothing.
A flight recording showed no burst of deoptimization either.

A snapshot's slices take all of the `ledger` thread's spare time for about a second. The leader counted them as the cost of its inputs, which narrows the admission window. I found that by reading, and did not trace the window.
Slices of snapshots and lists are now left out of that count.
In the next run, which had other changes too, the worst seconds of four snapshots had 90, 737, 84 and 64 ms. Both hosts were disturbed.

### Where it stands

The aim of 10 ms is missed. These are three nodes of one run of 70 s at the peak, on a disturbed Zen 3 host. They kept 2.9 to 3.0 GB resident. Times are in ms.

| Collector threads; young generation | Pauses | Median | p90 | Longest |
|---|---|---|---|---|
| 8; 160 MB (chosen) | 88 | 10.4 | 18.1 | 23.1 |
| 3; 160 MB | 98 | 10.6 | 17.9 | 29.7 |
| 4; 80 MB, with 64 mixed collections | 165 | 10.0 | 17.0 | 27.7 |

Neither threads nor size moved the median, so my limit of 3 ms leaves something out. I did not find what. The longest pauses are in snapshots, and copy 37 to 58 MB.

One quiet run with the old options had only 47 pauses in 120 s, with a median of 12 and a longest of 24, and 3.4 GB resident. So the new options save memory and end the endless marking, but pause more often than the old ones at their best, and hardly more briefly.
In that run pauses were 3 to 4 ms of the p99 waits, and not the largest part, as we had guessed. Shenandoah without generations is the next thing to time.
