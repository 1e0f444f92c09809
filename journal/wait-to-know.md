# Shortening the wait at peak

## The problem

The first run on real machines, with a book a twentieth of the full size, took 13 ms at the median and 240 ms at p99,
and changed leader three times for no reason. A bare message over the same hops took 5.6 and 14.

All runs here are single runs of 10 to 20 s on six 8-core virtual machines, with the WAN conditions of
[the benchmark](../docs/benchmark.md). The machines' speed differs by up to a factor of two and drifts, and the site
with the slower machine was always the worse one. So small differences rank nothing. Times are in ms, p50 / p99.

## Packets cost more than bytes

The tunnels that carry the machines' traffic took 1.9 cores at the leader, and the sequencer's thread half a core, mostly
in `send`. Every client batch became an entry, and every entry about ten packets.

Now a client holds inputs for up to 1 ms after a send, the leader cuts at most one entry each 0.75 ms, the far link is
flushed each 1.5 ms, and a client's feeds flush together. The first input after a quiet spell waits for nothing. At
scale 1 the leader's packets fell from 22,000 a second each way to 13,000.

Those spacings were later halved for clients, and then measured again. Four settings took turns of 5 s for two minutes on three sites, at
`--scale 0.5`. Waits are the median second's, at the busiest site, which did not lead.

| Between entries; forwards; a client's sends, ms | The leader's machine, cores | Fill to answer |
|---|---|---|
| 0.75; 0.5; 0.5 | 5.3 | 19 / 84 |
| 1.5; 0.5; 0.5 | 5.2 | 20 / 74 |
| **1.5; 1; 1** | 4.9 | 17 / 73 |
| 2.5; 1.5; 1.5 | 4.8 | 16 / 71 |

Waiting longer made the wait shorter, since every stage then works in larger batches. The last row gains little more, and would hold back a caller
that waits for each acknowledgement.

We also tried one parity for every four segments on the metro link, in place of a copy of each: 9,500 packets a second.
It gives up the guarantee that one lost packet delays nothing, which the transport's tests hold it to, and no gain in
the wait could be told from noise. It was dropped.

## The collector

| Collector, scale 1 | Book threads, cores | Fill to answer at the better metro site | Pauses |
|---|---|---|---|
| Generational Shenandoah, 16 ms epochs | 2.6 | 12.7 / 40 | under 1 |
| Parallel, the same | 2.1 | 10.1 / 35 | not read; a full collection would depose a leader |
| Shenandoah, one generation, 5 ms epochs | 2.7 | 13.8 / 532 | under 1 |
| G1, the same | 2.7 | 14.0 / 57 | 12 to 22, every 2 s |
| Generational Shenandoah, paced epochs | 2.0 | 9.9 / 762 | under 1 |
| G1, the same | 1.8 | 7.5 / 23 | as above |

We expected a concurrent collector to win. But the books chase pointers, and pay for its read barrier on each: alone, a
fill cost 1.3 µs under Parallel, 1.5 under G1 and 1.9 under ZGC. ZGC also gets no huge pages unless the host enables
them for shared memory, and its growing heap kept touching new pages, which is very slow in these machines. The p99s
over 500 are snapshots that fell inside the run ([stalls.md](stalls.md)), so they do not rank the collectors.

G1 was chosen, with huge pages and a heap touched at start. Its pauses are now a large part of p99.

## Epoch length

Applying an epoch costs each partition 4.2 ms at 5 ms epochs, 6 at 10 and 12 at 50, and fills wait behind it.

| Rule | Fill to answer | Tick to shortfall | Book threads, cores |
|---|---|---|---|
| From 5 ms, a quarter longer whenever two epochs queue | 18.7 / 55 | 34 / 82 | 2.8 |
| From 10 ms, the same | 11.9 / 81 | 24 / 211 | 2.7 |
| From 16 ms, the same | 12.5 / 35 | 27 / 60 | 2.6 |
| Feeds in turns of 3 ms, the same | 11.7 / about 20 between snapshots | 25 / not comparable | 2.6 |
| Turns, with epochs held to 45% of the books' time | 8.9 / 24 | 33 / 66 | 1.9 |
| Turns, held to 33% | 7.5 / 23 | 36 / 77 | 1.8 |

The last two ran under G1 and the others under Shenandoah, so part of their gain is the collector's.

The first rule lengthened by a quarter and shortened by an eighth, so it settled where a third of all epochs were late.
It drove the books to saturation by design, and changing its shortest length did little. We blamed the length of one
epoch's burst first, and made the feeds take turns; alone, that gained little too. The pacer now samples how much of the
time the books spend on epochs and holds that to a half. This trades some tick to shortfall for fill to answer.

Turns were [dropped later](overload.md#one-epoch-a-round). They were by feed, not by a hash of the instrument. A hash would work for a single feed as well, but an epoch could then
show a mix of prices that never stood together, and flash a false shortfall on a hedged account.

## Not built

- **Applying an epoch while it waits to commit** would hide about 3 ms of it. A deposed leader would have to roll back,
  and reads would have to wait for the commit.
- **Announcing marks one epoch before they count** would take the burst out of the fills' way altogether, for one more
  commit in tick to shortfall. Each fill would have to be valued at two sets of marks meanwhile.
