# What the fixes of version 7 cost

We ran `bench --scale 1 --seconds 30 --ids text --seed 1` on 32 cores of an AMD EPYC, with 2925636e and fb775577 in turn. The later commit has nearly all the fixes. No run had a wrong answer.

| Commit | Fills a second | CPU for a fill, ns | CPU for an epoch, ms | Fill p99, ms | Tick p99, ms | Stale |
|---|---|---|---|---|---|---|
| 2925636e | 404,803 | 2,796 | 84 | 877 | 242 | 0.402% |
| fb775577 | 399,198 | 2,724 | 77 | 252 | 204 | 0.001% |
| 2925636e | 399,019 | 2,871 | 90 | 444 | 232 | 0.010% |
| fb775577 | 399,450 | 2,769 | 79 | 178 | 190 | 0 |
| 2925636e | 399,257 | 2,738 | 75 | 168 | 174 | 0 |
| fb775577 | 399,275 | 2,783 | 71 | 131 | 139 | 0 |

No cost shows in the rate or the CPU. The waits show nothing either way, since they follow the time for which the host kept the cores waiting, which was 4 to 91 s in a run.

We repeated it with 410b0acc, which adds the fixes to queries, tokens, recoveries, clocks and backlogs. Again no run had a wrong answer, and the CPU shows no cost.
One run of the new code fell behind while its host kept the cores waiting far longer than in any other.

| Commit | Fills a second | CPU for a fill, ns | CPU for an epoch, ms | Fill p99, ms | Tick p99, ms | Stale | Cores waited, s |
|---|---|---|---|---|---|---|---|
| 2925636e | 415,999 | 2,854 | 75 | 717 | 242 | 2.054% | 144 |
| 410b0acc | 399,194 | 2,728 | 74 | 311 | 214 | 0 | 87 |
| 2925636e | 399,616 | 2,791 | 70 | 123 | 144 | 0 | 10 |
| 410b0acc | 335,718 | 3,122 | 95 | 20,709 | 285 | 4.388% | 440 |
| 2925636e | 398,369 | 2,998 | 87 | 627 | 233 | 0.078% | 45 |
| 410b0acc | 399,716 | 2,704 | 72 | 164 | 171 | 0 | 30 |

We repeated it with 5ce05061, which has all the fixes. No run had a wrong answer, and the median CPU for a fill was 2,764 ns against 2,746.

| Commit | Fills a second | CPU for a fill, ns | CPU for an epoch, ms | Fill p99, ms | Tick p99, ms | Stale | Cores waited, s |
|---|---|---|---|---|---|---|---|
| 2925636e | 420,168 | 3,004 | 83 | 1,507 | 233 | 3.127% | 83 |
| 5ce05061 | 399,409 | 2,748 | 69 | 61 | 108 | 0 | 8 |
| 2925636e | 399,476 | 2,746 | 71 | 114 | 126 | 0 | 50 |
| 5ce05061 | 399,399 | 2,764 | 72 | 119 | 130 | 0 | 5 |
| 2925636e | 399,254 | 2,682 | 75 | 229 | 202 | 0.051% | 92 |
| 5ce05061 | 399,263 | 2,788 | 77 | 160 | 163 | 0.061% | 72 |

We have not timed three costs that no case meets: the notes for each fill of a FIX source with `spreads` of `summaries` or `both`, the note for a FIX fill with a charge in percent, and the test for early exercise where an underlying states rates.

## Numbered fills and the crash

We ran `bench --scale 1 --seconds 40` and `bench --scale 1 --seconds 30 --day crash` with 2925636e and 7e750aed in turn, three times each. All twelve runs took 399,000 fills a second or more, with no wrong answer.
The table has medians and ranges. The host disturbed two of the later commit's peaks and one of the earlier commit's crashes.

| Day | Commit | CPU for a fill, ns | CPU for an epoch, ms | Fill p99, ms |
|---|---|---|---|---|
| Peak | 2925636e | 2,289 (2,280 to 2,314) | 68.1 (66.5 to 68.1) | 54 (54 to 61) |
| Peak | 7e750aed | 2,320 (2,255 to 2,354) | 69.8 (69.2 to 70.4) | 77 (61 to 79) |
| Crash | 2925636e | 2,315 (2,181 to 2,367) | 71.1 (70.5 to 76.5) | 216 (77 to 225) |
| Crash | 7e750aed | 2,302 (2,264 to 2,377) | 70.2 (68.3 to 73.4) | 63 (56 to 99) |

An epoch at the peak costs about 2% more. No other cost in CPU shows.

## FIX

We ran `bench --scale 1 --seconds 30 --via fix` with 2925636e and d485ab10 in turn. No run had a wrong answer, and no cost shows. Fills waited for seconds with both commits.

| Commit | Fills a second | CPU for a fill, ns | CPU for an epoch, ms | Fill p99, s | Cores waited, s |
|---|---|---|---|---|---|
| 2925636e | 209,264 | 4,109 | 89 | 34.9 | 307 |
| d485ab10 | 417,732 | 2,929 | 75 | 12.9 | 51 |
| 2925636e | 371,455 | 3,110 | 77 | 11.6 | 93 |
| d485ab10 | 374,604 | 3,106 | 78 | 10.4 | 58 |
| 2925636e | 396,161 | 3,045 | 80 | 7.8 | 25 |
| d485ab10 | 398,614 | 2,923 | 76 | 4.9 | 9 |

We repeated it with c5f3ee64, which has all the fixes. No run had a wrong answer, and the host disturbed all six. The median CPU for a fill was 7% higher, and the rate 7% lower.
That may be a cost of the last fixes to charges, spreads and copies, but the cores also waited longer in those runs, and we have not separated the two.

| Commit | Fills a second | CPU for a fill, ns | CPU for an epoch, ms | Fill p99, s | Cores waited, s |
|---|---|---|---|---|---|
| 2925636e | 338,321 | 3,034 | 74 | 22.3 | 140 |
| c5f3ee64 | 326,516 | 3,124 | 76 | 25.3 | 295 |
| 2925636e | 350,211 | 2,884 | 73 | 0.4 | 225 |
| c5f3ee64 | 335,672 | 3,138 | 75 | 21.1 | 159 |
| 2925636e | 383,910 | 2,945 | 73 | 15.8 | 107 |
| c5f3ee64 | 323,827 | 3,163 | 75 | 21.8 | 184 |
