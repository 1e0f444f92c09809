# One shard's share of scale 10, under version 3

## The problem

Shards divide accounts and fills, but not prices. One of twenty shards at scale 10 has 60,000 accounts, 4.5 million positions and 200,000 fills a second, but all 1.2 million
instruments and 10 million ticks a second. Nobody had run that since version 1's rules. **One node of eight cores does not hold it.** This entry says where the time goes, and what was changed.

## What was run

No option of the benchmark gives that shape, so two books stand on either side of it. Both had `--fills 200k --reads 25k`, on three sites with one node and one load host each.

| Book | Options | Positions | Instruments |
|---|---|---|---|
| Whole | `--wide --scale 1.01 --seed 9201` | 9.1 million | 1.2 million |
| Half | `--wide --scale 0.5 --seed 9203` | 4.5 million | 600,000 |

The first row has the usual bursts and heap, for 25 s. The rest are the 12 s step at 10 million of `--steady --ticks 2.5M,10M`, with a heap that starts at 10 GiB, or 6 for the half book. Each is one run,
and none had its final check. The hosts were shared with other clusters, and the floor's p99 was 20 to 37 ms. Waits are at the leader's site.

| Book | Code | Fills a second, of 200,000 | Stale at the leader's site | Tick to shortfall, p50 / p99 | MB/s to the far site |
|---|---|---|---|---|---|
| Whole | `4d73d1d6` | 52,000 | 100% | 786 / 2,556 | 3.6 |
| Whole | With one epoch a round, as in `2eec0b8d` | 39,000 | 99.7% | 451 / 1,122 | 6.3 |
| Whole | And `5c734efb`, with part of `44e42d60` | 13,000 | 96% | 303 / 627 | 6.4 |
| Whole | `44e42d60`, with four workers in place of seven | 10,000 | 99.7% | 270 / 573 | 6.7 |
| Half | `44e42d60` | 30,000 | 29% | 154 / 346 | 6.2 |
| Half | And `476475b3`, while the hosts were busier | 39,000 | 92% | 287 / 643 | 5.7 |

Fills waited 8 s or more in every row, so their rate says only what the epochs left over. At 2.5 million ticks a second the half book took only 71,000 to 75,000 fills, with 0.1% and 16% of answers stale at the leader's site.

In steady runs the load hosts were not the limit: they gave 9.4 to 10 million ticks a second, and had two cores or more idle on average. A tick costs them over 0.4 µs, though, so one host can't make
a burst of ten times that rate on time. Runs with bursts need several at each site.

## The limit

The workers are the limit, and two thirds to nine tenths of their time is epochs. `EngineBench -Dwide=true -Dpartitions=7 -DepochMs=50 -Dfills=200000` takes 220 ms of CPU for the marks of 50 ms, and 17 for its fills.
That is 4.4 cores. A node's workers get 3.5, since its other threads and the network take the rest. So rounds grow past 50 ms, the slowest follower lags, and fills are held to their floor.

The time is waits for memory, and no line of the profile has over 8% of it. The whole book has 2.45 million lists for 9.1 million positions, so there is little to stream. Of an epoch,
a third goes to positions, a third to stressed legs and a quarter to paired nets.

The ledger's thread takes 0.3 cores and the sessions 0.4, so neither is near its limit. The whole book's live heap is over 5 GB, and growing to that from the usual start took pauses of up to a second, and many elections.

## What each change gains by itself

| Change | Gain |
|---|---|
| `5c734efb`: a relay's ticks are conflated in a table, and not sorted | A tick takes 34 to 43 ns, against 86 to 90, in a batch of 900,000 on one thread. A node that lags relays every tick, which was 39 to 88% of its price thread, and is 12 to 67%. The table is 38 MB for 1.2 million instruments |
| `44e42d60`: a worker reads a mark only if it holds the instrument, and reads it ahead | An epoch takes 8% and 13% less CPU, in two pairs that ran side by side and gave the same hash |
| `476475b3`: an epoch looks up only the waiting ticks that its watermarks have passed | The review of late ticks had 1,748 samples on the three nodes, against 2,286, in one run each of the half book. The later run was worse in every wait, so no gain shows from outside |

The loads also showed a fault. An opening debit and a load in progress each doubt an account, and past 100,000 open doubts the rest became `too_many_doubts`, which no load ends. Three of four loads of the whole book
ended with answers that the benchmark counted as wrong, and in the one that I read, that was the reason. `1aa9eefa` leaves those doubts out of the limit, and none of the four runs after it counted any.

## What did not work

- A bit for "has options" in place of a look-up, with each option's underlying read ahead, gained nothing by itself: 239 ms against 238. The wait moved to the next read of the mark.
- Four workers take 171 ms for the epoch that seven take 219 for, but the busiest takes 51 against 37. In nodes they were no better.
- I blamed the collector's pauses for the first run. With a heap of 14 GiB they were about 20 ms, and nearly every answer was still stale.

## The far link

A shard sent the far site 5.7 to 6.7 MB/s at 10 million ticks a second, nearly all of it marks. That is too low, since the rounds were long. [At 50 ms](mark-bytes.md) marks take 7.6, and 200,000 fills add 2.2.
Twenty shards would send 115 to 135 MB/s as measured, and about 195 if they kept up. The aim is 120. A far follower that lagged also relayed up to 10 MB/s back.

## Decision

The three changes stay. They don't close the gap: by these figures a node needs its epochs at about half of today's cost. These are next, and none is built.

1. **Fewer lists.** A small account's position in a rare instrument costs a list of its own in its worker. [Valuing small accounts on demand](engine.md) lost on the usual book, but was not tried on this one.
2. **Late ticks in a node that lags.** Its lost ticks grow old and flag their holders, and finding each account's flags then takes up to 18% of its workers' time, which adds to the lag.
3. **[One journal of prices](shared-price-journal.md)** for all shards. Twenty can't meet the aim for the far link without it. It would not help the workers.

## The true share, under version 4

`--scale 10 --share 20` now gives that shape. In one run of `c40a7948` on three sites the shard took 15,000 of its 200,000 fills a second, every answer was stale, and a tick's p99 was 1,032 ms.
The nodes' heaps grew to 8 or 9 GiB in pauses of up to 1.8 s, and the leader changed four times. So epochs at 0.55 of their cost are not enough. The run's final answers were not checked.
