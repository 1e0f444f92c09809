# The cost of a mark

## The problem

More shards do not divide ticks. At 10 million a second over 1.2 million instruments, each node takes 5.2 million
conflated ticks and journals over 3 million marks. One shard's share (`bench --wide --scale 1.01 --ticks 10M`) was stale
throughout, and followers relayed marks that the leader had. See [scaling](scaling.md).

I expected longer flushes to be the lever: a publisher that sends every 2 ms to rounds of 50 seems to do 25 times the
work. It sends 25 times the messages, but only 1.6 times the ticks, because a Zipf tail keeps supplying new instruments.
Taking only the instruments that a shard holds was rejected for a like reason: it holds nearly all that tick often.

All runs are on one shared 32-core machine.

## The price thread

Nearly all of its time was misses on the table of marks. A follower made four or five passes over it: to store a tick,
to copy it into a round, to store the journal's mark, and once or twice to compare the two.

A follower now keeps each feed message as it came. When an epoch's watermark passes it, it is compared once, just after
that epoch has brought the same cells into the cache. Ticks are conflated only if they must be relayed, and enter the
table only when an election begins. This is also a little stricter: each tick is checked, not the last of each round.

| `DeskSpeed`, share of a core | Leader, before | After | Follower, before | After |
|---|---|---|---|---|
| Scale 1 | 4.4-5.0% | 2.8-3.3% | 2.3-2.6% | 0.5-0.7% |
| Scale 10 | 43-65% | 25-41% | 29-47% | 7-14% |

The ranges are over quiet and busy moments. In running nodes at scale 10's rate the leader's thread takes 0.3 cores and a
follower's 0.14. At scale 1 they took 0.13 and 0.08, mostly in waking and with cold caches, so a follower's timer now wakes
it every 5 ms and not every one.

- My first version dropped the read-ahead loops, trusting the processor to overlap the misses. The leader stayed at 40%,
  and two fifths of all the time was the cutter waiting. They are back, 256 marks at a time: reading a whole epoch ahead,
  as before, is more than the nearer caches hold.
- Encoding a mark went from 27 ns to 16, by multiplying with an inverse in place of two divisions. Decoding stayed at 11.
- Numbering each feed's instruments densely would put neighbours on one cache line. It was not built: the look-up of the
  number is itself a miss.

## Needless relays

A follower relayed whatever the journal had not shown after a fixed wait. That can't tell a dead feed at the leader from a
slow leader, or from its own ledger being behind, and in the last two cases relaying makes things worse.

A follower now measures its wait by when the epochs that it has applied were cut, and the leader
[asks](prices-in-the-order.md#a-feed-that-lags-at-the-leader) for a feed that it lacks. The first half was later [undone](late-ticks.md#a-relay-that-waited-for-its-own-ledger), as it broke a promise.

Lengthening the wait by the delay last observed was rejected on paper: the first epoch after a silence looks very late, and
would stop the relay that had caused it.

The worst ages in `FaultyFeedsTest` did not move. One dead feed beside a live one is covered at 64 ms, against 56 when all
are dead. Relays at scale 10's rate are now none while the load is held, and 0 to 100,000 a second while overloaded.

## The publisher and the generator

A third of a ticker's time was the look-up of names, and another third two dependent misses to draw an instrument. The
publisher now takes handles, and the generator draws 256 ahead. A checksum of its ticks is unchanged.

| Tickers' cores for one site | Before | After |
|---|---|---|
| Scale 1 | 0.47 | 0.27 with two tickers; there is now one |
| 10 million ticks a second | 2.7 | 1.1 to 1.45 |

A feed that sends over 2.5 million ticks a second, counted for each shard, flushes every 8 ms. At scale 10 that is a
quarter of the 60,000 messages a second at a site, for 6 ms of age. This is by arithmetic: ten shards were not run.

## One shard's share of scale 10

| Run | Fills a second, of 404,000 | Stale at A | Fill to answer at A, p50 / p99 |
|---|---|---|---|
| Before, on 18 cores | 52,000 | 97% | 12 s / 17 s |
| After, with faster books too, three runs | 333,000 to 406,000 | 10 to 67% | 33 to 1,016 / 375 to 4,080 ms |
| The same, with each metro node pinned to 4 of those cores | 404,000 | None, at any site | 10 / 39 ms, over a floor of 17 |

The middle row misled me for a while. The books were busy with epochs 90% of the time, yet used a third of a core each. The
threads were waiting for a core longer than they ran, behind the load's bursts. Pinned, a node takes 2.8 cores, half of it
in the books, with rounds of 80 ms on three partitions.

Losing the leader's site still turns answers stale at this rate. With rounds held to 50 ms, the gap in acknowledgements was
229 ms, and 2.6% of a 12 s run's answers at the new leader's site were stale. Its first epoch holds an estimated 400,000 marks,
which must be cut, cross the far link and be applied before any account is fresh. After that run, finding those marks was
moved into the election. A node that is catching up also still relays everything, as it can't yet see the journal.

## At scale 1

Marks cost little outside the workers. In a profile of a leader on three sites, with 200,000 fills a second, the workers had 6,364 samples, the
price thread 133, and the ledger thread's epochs 108 of its 451. That is about 0.03 cores each for the last two. The price thread really took 0.12 cores,
so most of its time is in waking. The timer now wakes it only when a cut is due.

## Epoch length at scale 1

These runs had the [first pacer](prices-in-the-order.md#pacing).

With the faster books, rounds sat at their floor of four turns of 3 ms. One run each of 20 s, at site A, p50 / p99 in ms.
The floor's p99 shows how busy the machine was. The first three had smaller heaps.

| Least turn; wanted busy share | Round | Tick to shortfall | Fill to answer | Floor | Node's cores |
|---|---|---|---|---|---|
| 3 ms; 50%, while profiled | 13-14 | 14.6 / 39 | 5.0 / 31 | 6.4 | 2.88 |
| 1.5 ms; 50% | 8 | 11.3 / 25 | 4.6 / 13 | 5.3 | 2.81 |
| No turns, from 5 ms; 50% | 6 | 13.1 / 36 | 5.8 / 26 | 7.5 | 3.07 |
| 3 ms; 50% | 15 | 14.3 / 26 | 4.9 / 12 | 5.5 | 2.81 |
| 1.5 ms; 50% | 14 | 13.7 / 35 | 5.3 / 18 | 6.5 | 2.92 |
| The same, with feeds flushed every 1 ms | not read | 14.2 / 31, at B, which led | 5.5 / 15 | 6.2 | 2.92 |
| 1 ms; 65% | 8 | 11.2 / 19 | 4.8 / 11 | 5.3 | 2.94 |
| 1.5 ms; 65% up to 12 ms, then 50% (chosen) | 8-9 | 11.9 / 20 | 5.2 / 12 | 5.8 | 3.07 |
| The same, `--day crash` | 8-17 | 12.3 / 39 | 5.3 / 18 | 6.2 | 3.13 |

The aim of 12 ms is out of reach this way: the commit, the flush and one round already add up to more.
