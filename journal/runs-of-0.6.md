# Runs at scale 1 on the way to 0.6

These continue [the first runs of the new engine](new-engine-in-nodes.md). Three nodes and the load shared one 32-core machine. Each row is one run, in order of time, and none was alternated with another build.
A dagger marks a host that took CPU away. Waits are p99 in ms over a floor of 11 to 15. No run had a wrong answer. Some builds had temporary tracing.

| Case | Build | Fills a second | Fill | Tick | Stale, % | Longest gap |
|---|---|---|---|---|---|---|
| Peak | 8b959865 | 400,000 | 100 | 133 | 0.10 | 238 |
| Crash | The same | 400,000 | 2,589 | 241 | 3.1 | 365 |
| Text | The same | 406,000 | 852 | 185 | 0.34 | 201 |
| FIX | The same | 436,000 | 528 | 172 | 0.62 | 574 |
| Peak† | 43bcfeaa | 114,000 | 35,914 | 729 | 27 | 1,871 |
| Crash | The same | 400,000 | 3,211 | 403 | 5.5 | 359 |
| Text† | The same | 294,000 | 27,263 | 252 | 2.0 | 1,849 |
| FIX† | The same | 125,000 | 30,933 | 434 | 53 | 5,734 |
| Terms | The same | 350,000 | 8,389 | 1,466 | 3.1 | 1,292 |
| Peak | The same | 397,000 | 971 | 250 | 1.2 | 364 |
| Peak | The same, with ZGC | 495,000 | 20,185 | 367 | 2.7 | 606 |
| Peak† | The same, with a 16 GB young generation | 256,000 | 30,147 | 191 | 1.8 | 336 |
| Patchy† | 43bcfeaa | 315,000 | 15,204 | 340 | 13 | 648 |
| Runaway | The same | 400,000 | 69 | 108 | 0 | 91 |
| Doubts | The same | 400,000 | 94 | 121 | 2.4 | 98 |
| Peak† | The same, traced | 393,000 | 2,638 | 189 | 0.9 | 320 |
| Universe† | A round in one epoch | 6,400 | 53,740 | 12,124 | 100 | 2,893 |
| Crash† | Cheap flags | 454,000 | 2,343 | 213 | 4.2 | 335 |
| Peak† | A smaller young generation | 401,000 | 614 | 165 | 0.65 | 246 |
| Capacity | The first new admission rule | 1,157,000 | 19,792 | 237 | 2.5 | 342 |
| FIX | On Netty | 399,000 | 11,207 | 276 | 6.0 | 1,053 |
| Text | The same | 400,000 | 144 | 175 | 0.19 | 262 |
| Terms | Cheaper regrouping, and a pacer | 400,000 | 5,964 | 860 | 5.0 | 2,126 |
| Peak | Nine voters | 400,000 | 416 | 170 | 0.30 | 263 |
| Peak† | No endless marking | 400,000 | 506 | 186 | | |
| Over capacity | Six admission rules in turn | 929,000 | 80,740 | 416 | 19 | 786 |
| Universe | Ticks made before the run | 87,000 | 31,457 | 848 | 88 | 11,537 |
| Peak | Six ways to share a round, in turn | 400,000 | 36 | 69 | 0 | None |
| FIX | A gateway stays at its node | 391,000 | 2,802 | 204 | 2.8 | 330 |
| Terms | No boxed vectors, with the pacer | 399,000 | 1,892 | 631 | 3.0 | 657 |
| Terms | The same, with no pacer | 400,000 | 1,589 | 1,139 | 4.8 | 1,666 |
| Universe | A quick open | 182,000 | 22,938 | 461 | 77 | 8,039 |
| Peak | Epochs of 25 and 20 ms in turn | 400,000 | 39 | 68 | 0 | None |
| Peak† | Other collector options in each node | 400,000 | 408 | 155 | | |
| Crash | 238a15e6 | 400,000 | 117 | 151 | 0.06 | 74 |
| FIX | The same | 397,000 | 204 | 156 | 0.03 | 159 |
| Peak | Epochs of 25 and 20 ms in turn | 400,000 | 71 | 96 | 0 | 65 |

A rate above 400,000 is a backlog from the warm-up being cleared.

**We dismissed boxed vectors too early.** The allocation profile that showed none was taken on a development machine with AVX-512. The timing machine has only AVX2, where one operation was not compiled
and every class allocated a vector in every round. Profile with `-XX:UseAVX=2` as well.

**The pacer of reference data was kept** although the leader's site waited longer with it, because the other two sites' p99 halved, from 4,063 and 4,489 ms to 1,810 and 2,245.

## Executions with text identities

With version 6 of the rules, a shard takes all of the peak's 400,000 executions a second from 18 sources. These are three runs of `4ff66edd`, with all nodes and the load on one
32-core AMD EPYC machine: `bin/shortfall bench --scale 1 --seconds 30 --warm-up 15 --ids text`, with the seeds 5200 to 5202. No answer was wrong, and a bare write's p99 was 12 ms.

| Fill to answer, p99 in ms | Tick to shortfall, p99 in ms | Stale, % |
|---|---|---|
| 123, 90, 143 | 162, 130, 174 | 0, 0.12, 0.40 |

An earlier run, on a host that was short of CPU, took only 277,000 a second.

## Release 0.5.0 beside 0.4.0

Pricing every option at each epoch's marks makes an epoch cost about two thirds more. A fill costs the same.

`534a1bce` (0.4.0) and `54767134` ran in turn, three times each, with all nodes and the load on one 32-core AMD EPYC machine:
`bin/shortfall bench --scale 0.5 --seconds 15 --warm-up 10`, which sends 200,000 fills a second. No run had a wrong answer, or a stale one at the far site. The first run of each lost 4 to 5% of its CPU to its host, and 0.5.0's third changed its leader twice.
CPU is node a1's, and the waits are at the far site, C. `54767134` is 0.5.0 less its last small fixes.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| CPU for an epoch, ms | 21.3, 20.2, 19.9 | 35.9, 32.9, 32.7 |
| CPU for a fill, ns | 3,526, 3,246, 3,533 | 3,444, 3,248, 3,211 |
| Fill to answer, p99 in ms | 79, 59, 59 | 73, 59, 62 |
| Tick to shortfall, p99 in ms | 67, 56, 56 | 66, 63, 63 |
