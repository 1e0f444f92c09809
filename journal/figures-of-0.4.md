# The runs behind the figures of release 0.4.0

All are of `c40a7948`, on the machines and links of [performance.md](../docs/performance.md#method). Waits are p99 in ms at the leader's site, and stale shares are of all sites.
A run is *disturbed* if a node lost over 5% of its CPU or its clock was over 10 ms out. Release 0.3.0 can't tell, so its rows give only the stolen time that the hosts showed.

## Beside 0.3.0

Each pair ran in turn on the same six machines, and the order alternated. The peak's runs lasted 300 s, and the others 30 s.

| Day and seed | Build | Fills a second | Fill to answer | Tick to shortfall | Stale, % | Most stolen, % | Wrong |
|---|---|---|---|---|---|---|---|
| Peak, 73101 | 0.4.0 | 400,000 | 76 | 106 | 0.013 | 3.7 | Not checked |
| | 0.3.0 | 400,000 | 210 | 148 | 0.36 | 5.0 | Not checked |
| Peak, 73102 | 0.3.0 | 400,000 | 541 | 186 | 0.87 | 6.1 | Not checked |
| | 0.4.0 | 400,000 | 55 | 87 | 0 | 1.0 | Not checked |
| Peak, 73103 | 0.4.0 | 400,000 | 69 | 82 | 0.003 | 1.0 | Not checked |
| | 0.3.0 | 400,000 | 412 | 175 | 0.36 | 1.5 | Not checked |
| Crash, 73111 | 0.4.0 | 400,000 | 930 | 487 | 2.9 | 7.3 | 0 |
| | 0.3.0 | 400,000 | 1,343 | 436 | 2.5 | 0.3 | 0 |
| Auction, 73112 | 0.3.0 | 453,000 | 3,539 | 187 | 0.9 | 2.1 | 0 |
| | 0.4.0 | Site A's file was lost | 979 at B, against 2,851 | 130 at B, against 157 | | 1.2 | Not checked |
| Terms, 73113 | 0.4.0 | 297,000 | 6,619 | 2,425 | 6.3 | 2.6 | 0 |
| | 0.3.0 | 221,000 | 14,746 | 1,671 | 12 | 1.4 | Not checked |

I had allowed 50 s for each run's final check, and one of 300 s needs several times that. So the peak was run again for the manual, on other machines.
The three runs of 0.4.0 here count as disturbed, by their clocks.

**A crash's ticks are no faster**, though [its epochs](epochs.md) take two fifths of the CPU in `EngineBench`. I had expected the wait to follow. No profile of a node in a crash was taken on this build.
The `ledger` thread's 20 ms for each such epoch is the first suspect.

## The manual's rows

| Rows | Seeds | Disturbed |
|---|---|---|
| The peak | 73201, 73202, 73203 | Only the second, by a clock that was 12 ms out |
| Crash, auction, terms, doubts, patchy | 73211 to 73215 | All |
| Half of the peak | 73116 | Yes: the leader lost 14% of its CPU |
| Text, HTTP, FIX | 73121 | HTTP and FIX |
| Steady | 73131 | Yes |
| Restart; four cores; all three killed; the share of scale 10 | 73132 to 73135 | All |
| The frozen leader | 73221 | No |

## Other runs

- Numbered fills on the machines and seed of the text run waited 60, with no stale answer. Text ids waited 3.5 times as long, where the goal is 1.5.
- The steady steps of 300,000, 400,000 and 600,000 fills a second waited 47, 56 and 66.
- With B on six cores the leader's site waited 72 and B 68. On four, B waited 80.
- A second patchy day, seed 73115, waited 69 and 117, with 0.03% stale and `wrong` 0.
- The leader changed twice in the warm-up of the manual's day of doubts, twice on the day of terms, and three times by FIX. It did not change in any of the six runs of the peak.
- The node that was frozen grew its heap to 5.3 GiB as it caught up, in a pause of 1.2 s.

## A day of doubts that had none

The run of `--day doubts` with seed 73114 counted 356,691 wrong answers. In the ten that it printed the figures were right, and a flag that the check expected was missing. It waited 64 and 106, and does not count.

I ran that day's set-up 16 more times on three sites, at scales 0.1 and 0.4. In one, no mark was suspect even before the traffic began. Its journal had the set-up's last batch twice, and the three others on those machines had it once.
The benchmark dated its confirmations a second ahead, and sent them in one batch with the real prices. A client sends a batch again when its node is silent for a moment, and the copy then confirmed the real prices, as a confirmation of that date should.
The first run's journal was gone, so I infer that it had the same cause.

The set-up now waits until the confirmations' time has passed before it sends the real prices. The check is unchanged. One local run has passed since.

## The engine alone

`EngineBench -Dworkers=7`, with the builds in turn on one machine. Figures are ms of CPU for an epoch, and the hashes were equal.

| Seed | Fills with their answers: 0.3.0; 0.4.0 | Marks: 0.3.0; 0.4.0 |
|---|---|---|
| 811 | 18.2; 12.0 | 70.1; 43.0 |
| 812 | 17.6; 11.3 | 64.3; 37.4 |
| 813 | 18.8; 12.9 | 71.0; 43.5 |

So a fill costs a worker 0.66 of what it did, with what is deferred. The goal was 0.4.

## Commands

`harness/time-commands --scale 0.1` ran with each build in turn on seeds 7717 to 7719, with all three nodes on one 8-core machine. Every run's export, recomputation and export after a restart agreed.

| Seconds | 0.3.0 | 0.4.0 |
|---|---|---|
| `load instruments` | 4.1 to 4.5 | 4.8 to 5.8 |
| `load positions`, 900,000 rows | 10.6 to 11.2 | 9.0 to 10.2 |
| `export` | 2.2 to 2.8 | 2.1 to 2.5 |
| `get` | 1.5 to 1.7 | 1.3 to 1.4 |
| `recompute` | 7.5 to 8.4 | 7.4 to 8.2 |
| A cold restart to an answer | 9.3 to 9.6 | 10.0 to 10.7 |

The first load and the restart are slower. Three nodes that each rehearse a crash on the same cores would explain that, but it was not tested.
Ten times this size, `reconcile` and `stress` were not timed.
