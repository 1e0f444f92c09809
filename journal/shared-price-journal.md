# Prices in each shard's journal, or in one shared journal

## The problem

Each shard journals every changed mark, so ten shards send the same prices over the far link ten times, and thirty nodes
conflate the same ticks. At 10 million ticks a second over 1.2 million instruments, one shard's epochs measured 8.8 MB/s.
Ten make 88 MB/s, which is more than the fills. The alternative is to agree on prices once.

## What was built

Commit d329e06 has the shared journal, and the next commit removes it. One extra consensus group has no accounts and is
the only one that feeds publish to. Each of its nodes pushes committed epochs to its own site's other nodes, which turn
to another site if it is lost. A shard's leader journals 9 bytes: "price epochs up to N apply here". A replica applies
nothing after that until it has the marks.

It gave right final answers in every run, and the sites agreed at equal tags. It was not complete, and most of the
omissions flatter it:

- The push is plain TCP, with no TLS, and no delay when it comes from another site.
- Every price epoch stays in memory. A shard can't restart from a snapshot, and the price journal is never trimmed.
- Recomputation does not work, since it reads one shard's files. So sampled answers were not recomputed.
- Instruments must be defined in the same order in every group, as ids are not translated.
- Ages rely on all processes sharing one monotonic clock.
- The price group does not know when a shard's books are behind, so it can't lengthen epochs for them.

## Measurements

At that commit, alternately, with `-Dshortfall.priceShard=11` and `--shards 11` for the shared journal:

    SHORTFALL_JAVA_OPTS="-XX:ActiveProcessorCount=4 -XX:TieredStopAtLevel=1 -Xmx3g" bin/shortfall bench --shards 10 \
        --scale 0.03 --fills 1500 --reads 300 --ticks 200k --warm-up 6 --seconds 12

The machine has 32 cores and was shared, with a load average of 35 to 90. Ten shards overloaded it even at this scale,
so their waits mostly measure the wait for a core. I repeated the runs with two shards to see the designs' own waits.
Waits are p50 / p99 in ms, at site A. Cores are for all nodes together.

| Shards | Journal | Far link, MB/s | Cores | Fill to answer | Tick to breach | Floor p99 |
|---|---|---|---|---|---|---|
| 10 | Shared | 0.57 | 11.3 | 36 / 106 | 66 / 150 | 15 |
| 10 | Own | 2.19 | 11.1 | 49 / 154 | 60 / 180 | 17 |
| 10 | Shared | 0.73 | 19.3 | 12 / 45 | 27 / 58 | 9 |
| 10 | Own | 2.71 | 16.1 | 17 / 100 | 25 / 133 | 16 |
| 2 | Shared | 0.50 | 7.0 | 7.0 / 25.6 | 19.6 / 44.5 | 16.4 |
| 2 | Own | 0.81 | 6.5 | 4.9 / 9.3 | 10.2 / 16.6 | 4.8 |
| 2 | Shared | 0.54 | 7.6 | 4.8 / 9.3 | 14.1 / 20.1 | 5.0 |
| 2 | Own | 0.81 | 5.6 | 4.5 / 8.7 | 9.7 / 15.0 | 4.4 |
| 2 | Shared | 0.52 | 6.4 | 6.4 / 20.4 | 17.7 / 43.8 | 10.2 |
| 2 | Own | 0.79 | 6.0 | 6.2 / 15.0 | 11.1 / 23.8 | 7.7 |

A first run at scale 0.1, with one thread for the WAN proxy, was stale throughout. The proxy now has a thread for each shard.

With `--outage node` the last group's leader is killed for the middle third. That is the price group's leader in one
design, and one shard's in the other.

| Shards | Journal | Longest gap in that group's or any shard's acknowledgements | Tick to breach, p50 / max | Stale answers |
|---|---|---|---|---|
| 10 | Shared | 68 ms, as on a run with no fault | 57 / 142 | 0 |
| 10 | Own | 165 ms, in that shard | 25 / 129 | 0 |
| 2 | Shared | None of 60 ms | 49 / 142 | 0 |
| 2 | Own | 129 ms, in that shard | 11 / 59 | 0 |

## What they show

- The shared journal sends a quarter of the bytes at ten shards, and an eighth of the epochs' bytes.
- A breach waits for two commits, not one: 4.4 ms more in the quietest pair, or 45%.
- Fills are hardly affected. I had expected them to stall behind references whose marks had not come, and to stop when
  the price leader died. They did neither, because a leader refers only to epochs that are already committed.
- Losing one price node in the metro pair makes every shard's prices commit over the far link until it is back. The
  median breach for the whole firm went from about 15 ms to 49.
- It saved no CPU at this tick rate. At 10 million ticks a second it should free most of the price thread's 0.8 cores
  on each shard's node, but I could not fit that on one machine.
- On the overloaded machine its tails were better in every ten-shard pair. Publishers send a tenth of the messages, and
  no shard's followers send marks to a leader that is merely slow. The second cause has since been reduced: see
  [scaling](scaling.md).

## Decision

Prices stay in each shard's journal. The wait for a breach matters more than bytes, one node's loss touches one shard,
and one folder is enough to recompute an answer. Each shard also paces its own epochs. With one shard, which carries
the whole scale-1 workload, a shared journal has nothing to save.

This is the right choice only while the far link can carry about 9 MB/s for each shard at the highest tick rate. Ten
shards need a gigabit for it. Much past ten, the shared journal wins.
