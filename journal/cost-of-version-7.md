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

Numbered fills, FIX and the crash have not been compared. Nor have two costs that this case does not meet: the notes for each fill of a FIX source with `spreads` of `summaries` or `both`, and the test for early exercise where an underlying states rates.
