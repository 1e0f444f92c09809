# The figures of release 0.2.0

**With version 2's margin rules, one 8-core node at each site does not hold the benchmark's peak.** It acknowledged 310,000 of 400,000 fills a second, and
half of its answers were stale. It holds half of that book and load, with a p99 of about 35 ms in most seconds, and the tidy workload's peak with 56. No run on three sites gave a wrong figure.
[Goals missed](#goals-missed) has the sizes and causes. [Release 0.1.0](figures-of-0.1.md), with simpler rules on the tidy workload, held the peak at about
10 ms; that page also has the runs of Aeron Cluster and SOFAJRaft.

Times are in ms, and three figures with slashes are p50 / p99 / p99.9. [benchmark.md](../docs/benchmark.md) defines each measure. Each row is one run, with fsync and TLS on.
Seeds 43, 45 and 46 ran at `39c5dfa4`, and seed 44 at `0406d77b`. Both runs of seed 41 were of an earlier build, whose book gave every option loan value.

## Hardware

| Name | Is |
|---|---|
| Three sites | 8-core AMD EPYC virtual machines with 32 GiB, Linux and JDK 25: one for each node, and one for each site's load. A to B is 2 ms and C is 35 ms away, with jitter of 0.5 and 3 ms and 0.1% loss. The MTU is 60,000 |

The virtual machines share hosts, and their network's tunnels take about one core of each. Their speed differs by up to a factor of
two, and one TCP stream within a site carried 65 to 360 MB/s. So compare only figures within one table. Runs on three sites use the commands in
[On many hosts](../docs/benchmark.md#on-many-hosts), with the options shown here.

## At peak, and at half of it

Waits are at the leader's site, which is A unless stated. The machines' round trip from A to B measured 3.5 ms.

| Options | Fills a second | Fill to answer | Tick to shortfall | Floor, p99 | Stale |
|---|---|---|---|---|---|
| `--scale 1 --seed 43 --seconds 50` | 310,000 of 400,000 | 23 s and rising | 89 / 170 / 291 | 19 | 48%, nearly all at B and C |
| `--scale 1 --seed 46 --seconds 30 --tidy`; B led | All 400,000 | 15 / 56 / 101 | 48 / 99 / 116 | 19 | 0.03%, all at A |
| `--scale 0.5 --seed 41 --seconds 40` | All 200,000 | 12 / 154 / 226 | 50 / 148 / 222 | 14 | 0.19%: the first snapshot, and a profiler's start |
| `--scale 0.5 --seed 45 --seconds 40 --day crash` | All 200,000 | 13 / 346 / 827 | 30 / 226 / 330 | 15 | 0.41%: 2 s of the crash, and the first snapshot |

In the crash, acknowledgements paused for up to 365 ms. A node took 3.2 to 4.9 cores and 4.4 GiB.
With no other traffic at scale 1, `POST /v1/stress` with a move of -0.2 took 3.7, 2.3 and 2.0 s.

## Through faults

`--scale 0.5 --seed 41 --seconds 620`, on nodes that had run for a minute. Every option in its book had loan value, which costs more.
A's clients sent 54% of the fills and B's 22%. Waits are the median, over a phase's seconds, of each second's p99.

| Phase | Length | Stale at A; B; C | Fill to answer at A; B; C | Tick to shortfall at A |
|---|---|---|---|---|
| No fault, with two resends of history | 190 s | 0; 33; 77 of 43 million: 0.0003% | 35; 38; 61 | 82 |
| Only the link from A to B is cut | 30 s | 0.42%; 0.11%; 0.10% | 96; 81; 54 | 91 |
| B is dark, with its clients | 300 s | 0.027% at A, 0.002% at C: 0.019% | 59 at A, 53 at C | 100 |
| B returns, and its clients send 13 million late fills in 52 s | 85 s | 0.05%; 19%; 0.56% | 322; 8.6 s; 80 | 123 |

At the cut, acknowledgements at B paused for 136 ms, and C took the lead. Nine in ten of the stale answers came in the first 3 s, and B's others in one later second.
Five of 20 exports arrived stale.

The rest is one run of `--scale 0.5 --seed 44`, with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, which are not the defaults. It sent 200,000 fills a second
for 115 s and then 80,000, with `check` beside it from 70 s. Before any fault 0.8% of its answers were stale in the first 50 s, and 2.3% in the next 22, most at B.

| While B's node is cut off | From the kill to the next acknowledgement | To the last second with over 5,000 stale answers |
|---|---|---|
| The leader is killed and started again | 4.2 s | 7 s |
| C is killed, and started with an empty disk | 4.2 s | 13 s |

It then took 107 random faults in 400 s: 33 kills, 13 power cuts, 17 pauses, 35 partitions and 9 spells of 10% loss. Nineteen of the kills struck a survivor while a node was dark,
and eight emptied a disk. Every promise held, but Minority was not judged. The longest time with no acknowledgement at any site was 10.4 s. The benchmark counted one
failed call, an export whose node was killed, which it now asks for again.

## Goals missed

| Goal | Measured | What limits it |
|---|---|---|
| The peak on one shard, with a p99 of 20 ms | 310,000 fills a second. At half of the peak, 35 in most seconds | The workers. At scale 1 marks took over two cores with rounds at their limit of 100 ms, and a fill with its answer about 5 µs |
| Tick to shortfall p99 of 20 ms; 60 in a crash | 50 to 82 at half of the peak; 226 | Rounds lengthen so that epochs take at most half of the workers' time |
| 0.01% stale with no fault | Met at half of the peak once warm. Missed at the peak, and in a node's first snapshot | An overloaded leader outruns slower followers. The first snapshot runs [cold code](garbage.md#a-heap-that-shrank) |
| 0.05% stale as a site returns | 0.2% at the other sites, and 19% at that one. It is met while the site is dark | The late fills are booked as fast as they can be, so rounds lengthen and followers lag |
| The others' p99 within twice its usual as a site returns | 322 against 59 | The same |
| Fresh within 1 s when only the metro link is cut | Stale answers for 3 s | Not found. The leader changes in that time |
| A fresh export | Most are stale at scale 1 | It is made at one tag, in the time that fills and sweeps leave |
| 4 GiB a node | 4.4 GiB on a 32 GiB machine | The first heap is an eighth of memory |
| 85% of linear; scale 10 with a p99 of 25 ms | 61%; 36 to 58, with version 1's rules | See [More nodes](figures-of-0.1.md#more-nodes) |

## Not measured

These have [figures](figures-of-0.1.md) only with version 1's rules: a 1,500-byte MTU, several shards, loading and restarting, the commands,
and each interface and part alone.
