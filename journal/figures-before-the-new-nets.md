# Figures from before the new nets

These are of `7279fd42` and the builds just before it: five workers, [the old nets](families.md), feeds that took turns, and credits for a follower that lagged.
The machines and commands were those of [release 0.3.0](figures-of-0.3.md), but with 3 ms from A to B. Times are in ms, and two figures with a slash are p50 / p99.

## Half of the peak, on one node a site

`--scale 0.5 --seed 7314`. Fill to answer was 13 / 46 at the leader's site and 48 / 123 at the busiest, and tick to shortfall 45 / 84. Of all answers 0.0005% were stale, and none was wrong.
With the leader's site dark for 90 s, acknowledgements paused for 131 ms. An auction was answered in 0.6 s at the leader's site, and in 1.2 s at the worst.

## The peak, on one node a site

`--scale 1 --seconds 300`. A led. A node took 3.9 to 4.8 cores and 3.8 GiB.

| Seed | Fills a second | Fill to answer at A | Its p99 at B; C | Tick to shortfall at A | Floor, p99 | Stale at A; B; C | Wrong |
|---|---|---|---|---|---|---|---|
| 8106 | All 400,000 | 40 / 438 | 1,769; 7,078 | 64 / 129 | 20 | 0.003%; 0.08%; 0.47% | Not checked |
| 8107 | 305,000 | 42 / 299 | 155,000; 3,604 | 64 / 174 | 23 | 0.08%; 2.9%; 5.1% | 0 |
| 8108 | All 400,000 | 40 / 393 | 2,163; 473 | 67 / 167 | 25 | 0.06%; 0.67%; 0.78% | 0 |

## Beside release 0.2.0

`--scale 1 --seconds 50 --warm-up 20`, with the two builds in turn on the same machines. Each cell has this release first.

| Seed | Fills a second | Fill to answer p99 at the leader's site | At the worst site | Stale at A; B; C |
|---|---|---|---|---|
| 8101 | 307,000; 249,000 | 205; 41,943 | 35,389; 43,516 | 0.06%, 2.8%, 0.5%; 2%, 51%, 51% |
| 8102 | 389,000; 295,000 | 782; 24,117 | 5,538; 44,827 | 0.005%, 0.009%, 6.6%; 28%, 1.6%, 74% |
| 8103 | 157,000; 126,000 | 975; 61,080 | 50,332; 61,080 | 4.7%, 0.1%, 14.7%; 14%, 35%, 66% |

## Harder days, on two nodes a site

`--scale 1`. The first run lasted 300 s, and the others 40 s after a warm-up of 20.

| Options | Fill to answer at the leader's site | Its worst site's p99 | Tick to shortfall | Stale, at the best and worst sites | Wrong |
|---|---|---|---|---|---|
| `--seed 8104` | 26 / 4,260 | 10,486 | 53 / 152 | 0.05%; 0.9% | Not checked |
| `--seed 8105 --day crash` | 28 / 791 | 1,057 | 69 / 297 | 0.6%; 0.8% | 0 |
| `--seed 8105 --day auction` | 112 / 4,882 | 16,581 | 88 / 995 | 6.1%; 7.0% | 0 |
| `--seed 8105 --day doubts` | 30 / 209 | 3,621 | 56 / 153 | 1.4%; 3.8% | 0 |
| `--seed 8105 --day terms` | Fills were still unanswered 80 s after the run's end | | | | Not checked |

## Other faults, on one node a site

| Options and fault | Result |
|---|---|
| `--scale 1 --seed 7311 --fills 150k --day patchy`, three runs | No answer was called fresh that lacked an old tick; 0.2.0 gave 3,905. At most 0.04% were stale at A and B, and 0.8%, 1.1% and 7.2% at C; 0.2.0 had 18 to 20% |
| `--scale 0.3 --seed 7312`, only the link from A to B cut, twice | No stale answer. Acknowledgements at B paused for 138 and 158 ms |
| The same at `--scale 0.5 --seed 7311`, in the nodes' first snapshot | Stale answers for 2.3 s |
| `--scale 0.5`, a node frozen for 90 s; then killed and started | Serving again after 12.5 s; 13.2 s. The journal has [where that time goes](start-up.md#where-it-stands) |
| `check` beside `--scale 0.3 --fills 800k`, with two partitions, a cut link, two kills and a pause | Every promise held |
