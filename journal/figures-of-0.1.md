# The figures of release 0.1.0

These are with version 1's margin rules, on the workload that is now `bench --tidy`. They are kept to compare with, and hold the only runs of
other replicated logs. Times are in ms, and three figures with slashes are p50 / p99 / p99.9. They are of commit `25da27f` unless they say otherwise, on
the [hardware](figures-of-0.3.md#hardware) of release 0.3.0's figures. "The one machine" is a 32-core AMD EPYC that runs all nodes and the load.

## At peak

`--scale 1 --seconds 30 --warm-up 15`, with seeds 41 to 43 and a newly loaded book each time, in this order on the same six machines.
The baseline is `bbf58b8`, the first commit that does the whole job. Its generator's heap was touched at start, as today's is.

Aeron Cluster 1.51.0 and SOFAJRaft 1.4.1 ran on the same nodes, with an open-loop client at A sending 400,000 fills of 48 bytes a
second for 30 s. They fsync and acknowledge, but take no ticks, compute no margin and use no TLS. Their driver is not part of this project.

| Run | Fill to answer at A; a peer's ack | Tick to shortfall at A | Floor, p99 | p99 at B; at C | Stale |
|---|---|---|---|---|---|
| Baseline | 13 / 256 / 403 | 26 / 299 / 379 | 12 | 222; 217 | 1.1% |
| **Shortfall** | 5.7 / 10.4 / 15 | 12 / 18 / 23 | 7.6 | 22; 46 | none |
| Aeron Cluster | 4.5 / 66 / 109 | | | | |
| SOFAJRaft | 5.0 / 50 / 108 | | | | |
| Baseline | 15 / 602 / 791 | 29 / 268 / 385 | 12 | 215; 191 | 1.0% |
| **Shortfall** | 5.7 / 9.4 / 14 | 12 / 18 / 21 | 7.2 | 12; 47 | none |
| Aeron Cluster | 4.3 / 53 / 107 | | | | |
| SOFAJRaft | 5.3 / 54 / 109 | | | | |
| Baseline | 13 / 1,106 / 1,516 | 31 / 514 / 811 | 13 | 1,270; 1,368 | 4.1% |
| **Shortfall** | 6.3 / 11.0 / 16 | 13 / 19 / 22 | 8.8 | 38; 47 | none |
| Aeron Cluster | 4.6 / 49 / 106 | | | | |
| SOFAJRaft | 5.3 / 10.9 / 102 | | | | |

Both peers stalled for about 100 ms now and then, for a reason that was not found. In 6 s steps with no such stall their p99 at this rate was
7.9 and 7.0, which is the harder figure to beat. Shortfall's largest account waited within 0.1 ms of the others. A node took 2.6 to 2.7 cores
and 3.3 GiB. It sent the far site 6.9 MB/s before parity: 2.4 for prices, and 11 bytes a fill.

| Other runs at peak, at A | Fill to answer | Tick to shortfall | Floor, p99 | Stale |
|---|---|---|---|---|
| 30 s on machines with faster links, at `452c848` | 5.3 / 8.4 / 14 | 12 / 17 / 22 | 6.4 | none |
| 20 minutes on slower machines, with no election | 6.7 / 13.8 / 34 | 15 / 34 / 46 | 9.7 | none |
| The same, at `ccf2ee2` | 6.8 / 13.3 / 32 | 14 / 29 / 47 | 9.5 | none |
| 30 s at a 1,500-byte MTU, at `f68d93b` | 6.0 / 13.1 / 24 | 14 / 27 / 35 | 7.5 | none |

Through 20 minutes a node's disk use levelled off at 2.1 GB, and its memory grew by at most 9 MiB.

## By load

![p99 against offered load, for Shortfall, Aeron Cluster and SOFAJRaft](../docs/images/load.png)

One run each of `--fills 400k,100k,400k,1M,1.5M,2M,2.5M,3M --seconds 6`, on the machines of the first table. There all three were overloaded
from 1.5 million fills a second, and Shortfall levelled off at 2.3 million. The grey line is `452c848` on machines with faster links, where it
acknowledged all 3 million; that run was not checked. The figures are in [plots](../docs/plots).

## Losing a site

At peak, the leader's site was cut off twelve times, for 5 s each, at `f68d93b`. These are the longest gaps in acknowledgements at the sites
that remained. None of the benchmark's answers there turned stale. A list or export with no token, asked for during the gap, can be
marked stale, since the client counts its wait for the new leader.

| Site | Gaps |
|---|---|
| The other metro site | 130, 127, 129, 125, 132, 146, 137, 150, 124, 128, 126, 125 |
| The far site | 115, 107, 115, 99, 91, 88, 106, 144, 105, 105, 104, 119 |
| Aeron Cluster's client, three runs | 1,207, 1,312, 828 |
| SOFAJRaft's client, three runs | 802, 1,065, 864 |

The peers' leader was frozen, on other machines of the same kind. The same twelve losses at `25da27f` and `ccf2ee2` had gaps of up to 157 and 183 ms,
and each had stale answers in its first loss: 11 and 1,075. [failover.md](failover.md#the-first-failover) has the cause, which is reduced and not removed.

![Fills acknowledged at the two remaining sites around the seventh loss](../docs/images/failover.png)

While B was dark, the p99 of most seconds was 45 to 48 ms at A and 46 to 50 at C.

| A node returns, at peak | Ready and fresh, at `f68d93b` | At `ccf2ee2`; `452c848` | The other sites meanwhile, at `f68d93b` |
|---|---|---|---|
| B, after 90 s cut off | 5.8 s | 11.2 s; 5.1 s | B's clients sent 12 million late fills. A's p99 rose to 315 ms for 6 s, and C gave 1,407 stale answers |
| A, with an empty disk, from its start | 6.5 s | 6.1 s; 5.5 s | B's p99 was 45 to 56 ms, as commits crossed the far link |
| C, with an empty disk | 8.9 s | 9.4 s; 7.5 s | A's p99 was 8 to 19 ms |

In each case at `f68d93b` the leader's site was then cut off, within 15 s of the return, and the returned node stood in with a gap of 125 to 131 ms at the metro site.

With `check` running beside peak for 13 minutes at `ccf2ee2`, a shard took 108 random faults. Thirteen were power cuts, seven of them of all three nodes, and 30 were emptied,
restored or damaged disks. The rest were kills, pauses, partitions, loss, slow disks and clock steps. Every promise held, as it did through 111 such faults at `25da27f`.
The longest time with no acknowledgement at any site was 12 s: faults overlapped, and the [restart rule](../docs/promises.md#heals) makes a shard wait then. No node passed 2.3 GB of
disk or 3.4 GiB of memory.

## Other days

One run each of 10 to 24 s, with `--seed 61`, on the slower machines of the 20-minute runs. No answer was stale at any site.

| Options | Fill to answer at A | Tick to shortfall at A | Also |
|---|---|---|---|
| `--day auction` | 8.8 / 47 / 52 | 23 / 62 / 81 | |
| `--day crash` | 7.5 / 15 / 19 | 20 / 46 / 66 | |
| `--day runaway` | 7.6 / 15 / 22 | 17 / 37 / 44 | |
| `--wide`, with a 6 GiB heap | 7.9 / 20 / 42 | 18 / 48 / 67 | 6.4 GiB resident |
| `--reads 3M`: a million a node | 7.5 / 15 / 19 | 21 / 36 / 38 | Reads took 2.9 / 7.3 / 12 |
| Peak, with `wrk -t2` reading A over HTTPS | 12 / 39 / 73 | 35 / 84 / 102 | 42,000 and 46,000 a second with 256 connections; 67,000 with 1,024 |

## Goals missed

| Goal | Measured | What limits it |
|---|---|---|
| Fill to answer p99 under the best peer's ack; half of it | 9.4 to 11.0, against 10.9 in the peers' best 30 s and 7.0 in their best 6 s | The floor alone is 7.2 to 8.8. The goal of 3 ms over it is met, but missed by 1 ms over 20 minutes on slower machines, and by 3 at a 1,500-byte MTU |
| p99.9 of 15 ms | 14 to 16; 32 to 34 over 20 minutes | Collector pauses of 4 to 11 ms, and the hosts: the floor's was 12, and 26 to 28 |
| At B, the round trips plus 10 ms | 12 to 38 | B's own node must apply each fill, and a slow machine there shows in full |
| Tick to shortfall p99 of 25 ms | 18 to 19; 27 at a 1,500-byte MTU, and 29 to 34 over 20 minutes on slower machines | Rounds lengthen so that epochs take at most half of the books' time |
| 3 million fills/s on a shard, with p99 under 50 ms | 2 million at best, and under 1 million on the first table's machines | Not the CPU: half of it was idle at 2.5 million. The leader slows for a follower that is 40 ms behind, and above about 20 MB/s the far link has no parity to hide a loss |
| Nothing stale in a failover | Met in the last twelve losses, and missed in 2 of the 24 before | A node's first failover runs cold code |
| The others' p99 within twice its usual as a site returns | 315 ms, against 46 while it was away | The returning site's late fills are booked as fast as its node can follow |
| 80% of linear | 61% at ten nodes | The load machines, at least |
| Scale 10 with p99 of 25 ms, also through a site's loss | 36 to 58; seconds after a loss | Every node takes every changed mark, so rounds are 50 ms and little freshness is spare. The slowest of 30 machines sets the tail |
| 50,000 HTTP reads a second beside peak | Met with 1,024 connections; 42,000 to 46,000 with 256 | Each connection waits for its answer, about 6 ms |
| 4 GiB a node | Met at scale 1; 6.4 GiB for the wide book and at scale 10 | Every node holds every instrument |

## More nodes

`--scale N --ticks 1.5M --reads 50k --seconds 5` on N shards, with rising steps of `--fills`, one run each, and six load machines at each
site. With 48 machines busy on the hosts, each was slower than in a run of six.

![Fills a second against nodes at each site](../docs/images/scaling.png)

| Nodes at each site | 1 | 2 | 4 | 10 |
|---|---|---|---|---|
| Most fills acknowledged, millions a second | 2.5 | 5.2 | 9.2 | 15.3 |
| Share of linear | | 105% | 92% | 61% |
| The highest step with p99 under 50 ms | 2.0 | 2.6 | 5.2 | 4.0 |

With one node, three lower steps had a p99 over 50 ms. With ten, the load machines sent late from 10 million on, so the cluster's own ceiling is not known.

`--scale 10` is 1.2 million accounts and instruments, 90 million positions, and 4 million fills and 10 million ticks a second. Its book loaded in 21 to 30 s.
All four runs held those rates. A node took 3.1 to 5.4 cores, and each shard sent the far site 19 MB/s, 12 of them prices.

| Run of 20 or 30 s | Fill to answer at A | p99 at B | Tick to shortfall at A | Stale |
|---|---|---|---|---|
| With one slow machine at B | 11 / 41 / 73 | 954 | 45 / 87 / 110 | 0.7% |
| Three before it, with other heaps; one load process's share, not checked | 11 / 44 / 87 | 53 | 43 / 100 / 131 | a few |
| | 12 / 58 / 103 | 40 | 45 / 93 / 126 | a few, at C |
| | 10 / 36 / 58 | 80 | 45 / 85 / 104 | a few |

The first run then lost site A for 8 s. The shards' gaps were 134 to 311 ms at B, and 4% of that 30 s of answers were stale, with waits of
seconds at every site. [scaling.md](scaling.md) says what would break at 100 nodes.

## Loading, restarting and commands

`harness/time-commands --scale 1 --seed N`, for seeds 211 to 213, at commit `aff7b48`. It ran on 16 cores of the one machine,
while other jobs used the rest. Each time includes the start of a JVM. The wide book is one run, with `--wide --seed 214`.

| Work | Seconds | After `prepare` | Wide book |
|---|---|---|---|
| First start, to an answer | 1.0, 0.9, 0.9 | 0.6, 0.6, 0.6 | 0.9 |
| Loading the whole book from CSV | 10.4, 9.4, 9.6 | 8.5, 9.1, 8.9 | 24.4 |
| Its positions alone | 6.1, 5.4, 5.5 | 5.3, 5.8, 5.7 | 8.2 |
| Cold restart after all three nodes are killed | 2.1, 2.2, 2.2 | 1.9, 2.0, 1.8 | 3.7 |
| `export` | 0.9, 0.8, 0.7 | 0.7, 0.7, 0.7 | 0.9 |
| `get` | 0.5, 0.5, 0.5 | 0.4, 0.4, 0.4 | 0.5 |
| `get` of the largest account, with its charges | 1.3, 1.2, 1.4 | 1.0, 1.0, 1.1 | 1.7 |
| `shortfalls` | 0.5, 0.5, 0.5 | 0.4, 0.4, 0.4 | 0.6 |
| `get --at` | 1.2, 1.0, 1.2 | 1.1, 0.9, 1.0 | 2.5 |
| `why` | 3.1, 2.3, 0.9 | 0.8, 0.9, 1.1 | 1.9 |
| `recompute` | 3.6, 3.5, 3.6 | 3.2, 3.5, 3.5 | 4.9 |

The machine's speed drifts. With the other cores busier, seeds 201 to 203 took 11.7 to 12.5 s for the positions, 4.2 to 4.9 s for a
cold restart and 4.4 to 4.8 s for `recompute`.

## Interfaces, with no other traffic

All over loopback, at `aff7b48`, on 16 cores of the one machine while other jobs used some of the rest. The first table is
without TLS, with 120,000 small accounts, for seeds 211 to 213:

    java -cp 'cli/target/lib/*' harness/src/test/java/org/shortfall/harness/bench/InterfacesBench.java CLUSTER 120000 SEED

| Work | Callers × batch | Three runs |
|---|---|---|
| Java reads a second | 16 × 10,000 | 3.55, 4.08, 3.41 million |
| | 1 × 1 | 7,500, 8,500, 8,100 |
| HTTP fills a second | 16 × 5,000 | 3.24, 3.57, 2.12 million |
| | 16 × 1 | 8,800, 8,900, 9,000 |
| HTTP ticks a second | 1 × 5,000 | 1.11, 1.01, 1.18 million |
| | 1 × 1 | 2,000, 2,300, 2,100 |
| 40,000 crossings to four stream subscribers, until the last event | | 455, 405, 433 ms at first; 130 to 373 later |

With the other cores busier, three earlier runs gave 2.3 to 2.4 million HTTP fills a second in large batches.

| Work | Result | Method |
|---|---|---|
| HTTP reads with a token | 142,000 to 166,000 a second, p99 1.1 to 1.4 ms | `wrk -t2 -c128 -d4s` over random accounts, no TLS, six runs |
| One Java client: fills with answers, in lists of 256 | 5.2 million a second | `SessionBench`: TLS, a replica that answers at once, three rounds |
| The same: reads; ticks | 8.7 to 9.7; 12 to 22 million a second | The same |
| One FIX 4.4 session at a metro site, until saved | 102,000 fills a second at first, then 224,000 to 255,000 | `DropCopyBench`: three nodes with WAN delays, no TLS, four rounds |
| The same at the far site | 104,000 at first, then 134,000 to 176,000 | The same |

    bin/mvn -q -Dquick -DskipTests package
    cp='cli/target/test-classes:fix/target/test-classes:cli/target/shortfall.jar:cli/target/lib/*'
    java -cp "$cp" org.shortfall.cli.DropCopyBench bin/shortfall 100000

    bin/mvn -q -Dquick -DskipTests -pl node -am package dependency:build-classpath -Dmdep.outputFile=target/classpath
    java -Xmx2g -cp "node/target/test-classes:node/target/classes:$(cat node/target/classpath)" \
      org.shortfall.node.session.SessionBench

## Parts

One run each at `aff7b48`, on 16 cores of the one machine, which other jobs shared but hardly used then. The named classes are in their
modules' tests.

| Part | Result | Method |
|---|---|---|
| The largest account, for an epoch of 10, 1,000 and 50,000 marks | 11 µs, 70 µs, 1.4 ms; on the wide book 9 µs, 54 µs, 2.0 ms | `LargestAccountBench` |
| The price desk at scale 1, once warm | 4% of a core on the leader, under 1% on a follower | `DeskSpeed 1` |
| The same at scale 10 | 24 to 26%; 7% | `DeskSpeed 10` |
| A mark in the journal | 3.7 to 4.0 bytes; 2.5 to 2.7 if ticks are timed to the millisecond | `MarkBytes 1` |
| A worker's longest task for a split with few holders | 8 to 26 ms; 56 for a process's first | `LedgerBench 4` |
| For a split with 200 options and 50,000 lots | 52 to 67 ms; 240 for the first | The same |
| For the expiry of those options | 20 to 21 ms; 47 for the first | The same |
| 5 million FIX identities | 28 MB of heap, 195 MB in each snapshot, 1.2 s to write and restore one | `TextIdentityBench DIR 5` |
| The oldest price that a client sees in a rolling restart | 113, 136, 112 ms | `RollingRestartIT` on two cores: twice at `452c848` on the busy machine, then at `7833534` |
| An idle node | 1.5 to 3.1% of a core | `/proc/PID/task/*/schedstat` of three nodes, twice over 10 s |

The worst ages of prices in `FaultyFeedsTest`, in simulated time with A leading, include the 10 ms allowed for a feed's clock:

| Case | A | B | C |
|---|---|---|---|
| Normal | 28 ms | 28 | 53 |
| A's feed is dead; C's too, with 5% loss between sites | 56; 76 | 56; 76 | 82; 102 |
| Only C has the feed; with B dark too | 130; 163 | 132 | 165; 198 |
| A goes dark | | 167 | 192 |
