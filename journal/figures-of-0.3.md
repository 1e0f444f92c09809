# The figures of release 0.3.0

This was the manual's page on performance for that release. [Today's figures](../docs/performance.md) replace it.

**One 8-core node at each site takes the benchmark's peak, but misses the goals for waits and stale answers.** In three runs of five minutes it took all 400,000 fills a second.
The p99 from a fill to its answer was 122, 198 and 4,260 ms, against a goal of 50. No run that was checked gave a wrong figure. [Goals missed](#goals-missed) has the sizes and causes.

Times are in ms, and two figures with a slash are p50 / p99. [benchmark.md](../docs/benchmark.md) defines each measure. Each row is one run on newly started nodes, with fsync and TLS on.
`wrong` was counted from site A's load host: its own answers, every account's final answer at all three sites, and samples against a recomputation.
The journal has [each run's commit](benchmark-method.md#the-commits-of-the-published-runs).

## Hardware

The nodes are 8-core AMD EPYC virtual machines with 32 GiB, Linux and JDK 25, and each site has one more for its load. A to B is 2 ms and C is 35 ms away, with jitter of 0.5 and 3 ms
and 0.1% loss. The MTU is 60,000. Runs use the commands in [On many hosts](../docs/benchmark.md#on-many-hosts), with the options shown here.

The machines share hosts, and their network's tunnels take about one core of each. Their speed differs by up to a factor of two, between machines and from minute to minute,
and a shard goes at the pace of its slowest. Each row of a table ran on a different set of machines.

## The peak

`--scale 1 --seconds 300 --warm-up 20`, on one node a site. A led. A node took 3.7 to 4.6 cores, and the leader 3.8 GiB.

| Seed | Fills a second | Fill to answer at A | Its p99 at B; C | Tick to shortfall at A | Floor, p99 | Stale at A; B; C | Wrong |
|---|---|---|---|---|---|---|---|
| 9501 | All 400,000 | 31 / 198 | 170; 257 | 69 / 139 | 23 | 0.013%; 0.085%; 0.12% | 0 |
| 9502 | All 400,000 | 34 / 122 | 93; 211 | 81 / 163 | 26 | 0.034%; 0.018%; 0.19% | 0 |
| 9503 | All 400,000 | 84 / 4,260 | 770; 1,942 | 110 / 257 | 29 | 1.9%; 2.0%; 3.1% | 0 |

## Half of the peak

`--scale 0.5 --seed 9516 --seconds 120 --warm-up 20`, on one node a site. Fill to answer was 10 / 28 at the leader's site, with a p99 of 35 at B and 65 at C. The floor's p99 was 12.
Tick to shortfall was 26 / 49. Under 0.0001% of answers were stale, and none was wrong.

## Beside release 0.2.0

`--scale 1 --seconds 40 --warm-up 20`, with the two builds in turn on the same machines. Waits are p99. `wrong` was 0 in all six.

| Seed | Build | Fills a second | Fill to answer at the leader's site; at the worst | Tick to shortfall | Stale at A; B; C |
|---|---|---|---|---|---|
| 9511 | 0.3.0 | All 400,000 | 340; 541 | 199 | 0.03%; 0.4%; 0.08% |
| | 0.2.0 | 386,000 | 11,207; 11,207 | 178 | 0.08%; 24%; 1.5% |
| 9512 | 0.3.0 | 366,000 | 594; 23,200 | 240 | 0.7%; 0.5%; 11% |
| | 0.2.0 | 262,000 | 29,753; 37,487 | 204 | 0.1%; 6.3%; 40% |
| 9513 | 0.3.0 | All 400,000 | 1,155; 1,614 | 226 | 0.9%; 0.9%; 2.9% |
| | 0.2.0 | 214,000 | 46,399; 46,399 | 254 | 53%; 2.5%; 65% |

Tick to shortfall is no better than it was, and was worse in two of the three.

## Harder days

`--scale 1 --seed 9514 --seconds 30 --warm-up 20`. `wrong` was 0 in each.

| Day | Fill to answer at the leader's site | Longest wait at any site | Tick to shortfall | Stale, at the best and worst sites |
|---|---|---|---|---|
| `crash` | 30 / 967 | 1,606 | 73 / 494 | 0.7%; 3.9% |
| `auction` | 276 / 5,472 | 5,767 | 125 / 287 | 0.5%; 5.2% |
| `terms` | 3,441 / 15,204 | 23,855 | 181 / 1,704 | 12%; 26% |

## Faults and overload

The rows with seeds 7311 to 7313 are of builds a few commits older, with tracing on, and had no check of `wrong`.

| Options and fault | Result |
|---|---|
| `--scale 1 --seed 9515 --seconds 120`, with the leader's node frozen for 60 s | All fills were taken, and `wrong` was 0. Acknowledgements paused for 139 ms at B and 214 at C. Over the run, the sites' p99 was 338 to 455, and 0.2 to 0.9% of answers were stale |
| `--scale 0.5 --seed 7311 --fills 1800k` | It took 1.1 million fills a second, with at most 0.025% stale |
| `--scale 0.5 --seed 7313`, only the link from A to B cut for 12 s | 19 stale answers. Acknowledgements paused for up to 162 ms |
| The same run, with site A dark for 90 s | Acknowledgements paused for 129 ms at B. No answer at B or C was stale |
| The same run, as A returns with 90 s of fills | A served after 4.3 s. B's p99 rose from about 60 to 90 |
| `--scale 0.5 --seed 7312`, B's node restarted | It served after 9.0 to 12.3 s |
| The same, and A's node killed 0.6 s after that | 30,000 stale answers, nearly all in one second |
| The same, B's node restarted while A's is down | Acknowledgements paused for 3.5 s, and B served after 11.3 s |
| `check` beside `--scale 0.5`, with 102 random faults, nine of them second faults in the dark | Every promise held, and `wrong` was 0 in 284 million fills. 2.5% of answers were stale, and the longest pause in acknowledgements was 5.6 s. At scale 1 the run was given up: with A down, B and C kept turning stale |

## The peers

Aeron Cluster and SOFAJRaft only acknowledge fills: they have no TLS, ticks or margin. Each ran twice on three such sites, with one client at A and the bursts of seed 9202.

| | p99 at 400,000 a second, in bursts | Highest steady rate with a p99 under 50 |
|---|---|---|
| Aeron Cluster | 21 and 127 | 1.5 and 2.5 million |
| SOFAJRaft | 25 and 32 | 0.8 million; none from 1 million up |
| An earlier build of this release, between those runs, to an answer | 770 | None, in a later run on slower hosts |

## Sizing

Give each node 8 cores of its own. Half of the peak leaves it room for bursts: 60,000 accounts, 4.5 million positions, 200,000 fills and 750,000 ticks a second.
Shards divide the accounts and fills, but every shard applies every price, so a second shard does not halve a node's work.
An epoch costs about twice as much if every stock is in a group. One node [can't follow](a-shard-of-ten.md) 10 million ticks a second in 600,000 instruments or more.
Try your own book before you rely on these figures.

## Goals missed

| Goal | What limits it |
|---|---|
| Fill to answer p99 of 50 ms | A burst drains at the pace of the slowest node. A fill takes a worker about 2 µs, [four times the hardware's limit](cost-of-a-fill.md), and epochs take a third or more of the workers' time |
| Tick to shortfall p99 of 70 ms; 150 in a crash | An epoch takes 10 to 20 ms of each worker, [about twice the limit](nets.md), and five times that in a crash. A round is two to three times as long |
| 0.01% stale with no fault, and 0.05% under overload | A node that is slowed for a moment lags, and [late ticks](late-ticks.md#flags-on-a-node-that-lags) then slow it further. At scale 1, `--steady --fills 500k` got 330,000 and 502,000, with up to 12% stale |
| An auction answered in 0.7 s | There is little capacity to spare at the peak |
| No gap over 100 ms on `--day terms` | Regrouping the holders of popular stocks takes a worker up to 640 ms in one task. The longest gap was 3.4 s, and the leader changed |
| Fresh 6 s after a cold start | The replay runs on [one thread](start-up.md) |
| Scale 10 on twenty nodes a site | Its epochs alone need more than a node's workers have |

## Not measured

A 1,500-byte MTU, more than two shards and each interface alone have [figures](figures-of-0.1.md) only with version 1's rules.
Two nodes a site, `--day doubts` and `--day patchy` have them only for [an earlier build](figures-before-the-new-nets.md).
