# One row for each instrument in the price desk

## The problem

Every node takes every price. The whole listed-options market is 1.2 million instruments and 10 million ticks a second. After the publishers have
conflated them, each 25 ms brings a node 120,000 ticks and 77,000 marks. The `prices` thread needed 28 to 33 ms for that on a leader, and 25 to 27 on a follower,
so it could not keep up. A follower whose ledger lagged needed 39 to 53.

The figures here are milliseconds for each 25, from `DeskSpeed 10` and `PublisherSpeed`. They ran on four cores of a busy 32-core AMD EPYC machine, whose
32 MiB of last-level cache was shared with other work. Ranges are over single seconds, and like runs differ by up to a third.

Both builds ran the same `DeskSpeed` classes, with the same workload. No figure for the desk includes the encoding of an epoch, which is listed [separately](#the-publisher-and-the-codings).
In a node the leader's `prices` thread does that too, so add 3 to 4 ms to its figures. Older entries used a tidy book and included the encoding, and are not comparable.

## The limit

A random cache line costs 4 to 9 ns there if reads overlap, and about 170 if they don't. The desk must touch one line for each tick, one for each mark that it
cuts and one for each that commits. That is 274,000 lines, or 2.5 ms. It touched six tables instead, three of them with no prefetch. Two of those were kept for each of the
twelve feeds, and indexed by the ids of all feeds' instruments.

## What each change gains

| Change | Leader | Follower |
|---|---|---|
| None | 28 to 33 | 25 to 27 |
| One row of 64 bytes, a short loop for plain ticks, and one bit for "the journal lacks a tick" | 9.7 to 14.5 | 8.3 to 11.6 |
| The row also says whether the instrument's own feed has named it | 9.2 to 12.1 | 7.9 to 10.2 |

Those rows ran at different moments, and a busy machine slows the old tables more. Later, on a quieter one, the two builds took turns on three new seeds. The leader went from 17.4, 19.0 and 19.5 ms
to 8.6, 7.7 and 9.7, and the follower from 14.2, 16.0 and 15.9 to 7.4, 6.3 and 8.1. **So the fair figure is half.**

The three parts of the first change were not timed apart. By stage, a leader's intake went from 20 ms to 5, its commits from 7 to 3.5, and its cuts from 2.6 to 2.
The tables take 77 MB, against about 280. With a follower that keeps up, both builds journal the same number of marks in each second, to within four in three million.

- **The bit.** Each tick used to be looked up again when an epoch's watermark passed it. Now a commit clears the instrument's bit if it covers the latest offered tick, and only ticks
  whose bit is set are looked up. For that, followers offer their ticks to the table too, which costs nothing once the row is in the cache. A new leader then copies 150 KB of bits, where it used to scan the table.
- **Two vendors.** The first feed to tick an instrument keeps its last tick in the row. Another feed's goes in an array of that feed's own, at the old speed.
- **Renamed symbols.** After any change of symbol, every tick was looked up in one more table, and its message copied. A bit now spares the others. The benchmark has no such symbol, so this was not timed.

The desk is still four times its limit. No line of the profile has over 11% of it: the prefetch loops have a quarter in all, and the rest is bounds checks, bit sets and the ring of replaced marks.
A prototype of the ordinary path alone took 6.6 ms, with a third as many messages. Adding prefetches to the old tables had gained nothing.

## A node that lags

A follower whose ledger is behind can't see which ticks the leader has, so it [relays them all](late-ticks.md#a-relay-that-waited-for-its-own-ledger). That work made it lag more, in four ways.

| Cause | Change |
|---|---|
| It relayed every 6 ms, which conflates little | After a relay it pauses for 2.5 µs for each mark, and at most 50 ms |
| It sent everything again when a relay did not show in its journal in time | It waits a second. The leader reports a lost relay as soon as the next one arrives |
| Nearly every message has one late tick, so every epoch scanned the whole backlog | A message's stragglers are kept apart from its other ticks |
| Ticks grew old behind its own ledger, and were flagged to its workers | A slow ledger now limits flags as slow workers did. Such ticks age their whole feed, so no age is understated |

| A follower 150 ms behind | Its desk | The leader's | MB/s relayed |
|---|---|---|---|
| Before | 39 to 53 | 29 to 40 | 21 |
| With the rows, and stragglers apart | 22 to 27 | 17 to 23 | 21 |
| And the pause and the longer wait | 14 to 19 | 13 to 15 | 11 |
| The same, 1.5 s behind | 19 to 21 | 14 to 16 | 14 |

My first version always paused for 50 ms. Three tests rightly failed, because a quiet site's one tick then waited for no reason.
Letting the desk read epochs ahead of its ledger would end these relays altogether. It needs a second copy of the chain of prices, which a snapshot would have to seed, and was not built.

## The publisher and the codings

| Stage | Before | After | Change |
|---|---|---|---|
| The publisher conflates | 3.1 to 3.9 | 2.5 to 3.7 | A tick later than its instrument's last skips the rules for corrections |
| It collects a message | 3.8 to 4.9 | 1.7 to 3.0 | Changed slots are found a word at a time with no branch, and each table is read in a loop of its own |
| It encodes | 1.0 to 1.4 | 0.85 to 1.3 | The divisor is looked up once for a column |
| A leader encodes an epoch | 4.0 to 4.8 | 3.2 to 4.2 | The chain's last prices are read ahead |
| A ledger decodes it | 3.1 to 3.6 | 2.5 to 3.1 | The same, and two values are taken from each word |

No bytes changed. The publisher's limit is about 2 ms, and it takes 5.3 to 8. Its conflation runs on the callers' threads, so the client's own thread has half of that.
A layout with the unary lengths in a stream of their own would decode faster. It is a new format for at most a twentieth of a core, and was not built.

## The load generator

Drawing and pricing a tick of this book takes 145 to 160 ns, on a pool of threads. Three sites at 10 million a second therefore need 4.7 cores for that, and about one more for their publishers.
That fits beside three nodes on 32 cores. The whole case was not run, so its bursts are unchecked.

## Loading 600,000 instruments

`bench --scale 6 --share 90` with a light load, three nodes and the generator on four cores, took 67 s to load. The profile had one quadratic cost, at 15% of the ledger's thread:
each new instrument entered and left a `BitSet` in `ManualPrices`, and clearing a set's highest bit scans all lower words. That set is now a Roaring bitmap.
The largest remaining cost is Smile, at 10% of that thread and half of the sessions'. A restart's profile had nothing above 5%.
The nodes were starved of CPU, so that run's waits and its gap of 2.4 s at a leader's death say nothing about a real machine. Its answers were right.

Alone, the desk takes 1.2 to 2.8 s to be told of 1.2 million instruments, and 80 to 200 ms for an image of them all. I blamed its table of names, which reads each string that it probes.
A table that keeps the hashes saved only 0.3 s in each of two pairs of runs, for a hundred lines, and was dropped.
