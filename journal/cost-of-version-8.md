# What the fixes of version 8 cost

Unless a row says otherwise, runs are at scale 1 on one 32-core AMD EPYC machine, with 15 s of warm-up. Waits are p99 in ms, floor included. No answer was wrong in any run.
"Stolen" is the time for which the machine's cores waited for their host, over the whole run.

## Text identities, in turn with 0.6.0

These ran in the order shown, with seed 11. The new code is `e881d561c`, which has the fixes before their reviews.

| Code | Stolen, s | Fills a second | Floor | Fill | Tick | Stale | CPU for a fill, ns | CPU for an epoch, ms |
|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 24 | 400,542 | 12 | 71 | 113 | 0.006% | 2,965 | 73 |
| New | 2,764† | 444,662 | 32 | 27,394 | 210 | 34% | 2,865 | 77 |
| 0.6.0 | 1,200 | 333,829 | 151 | 25,952 | 365 | 7.8% | 2,862 | 77 |
| New | 459† | 379,581 | 20 | 9,372 | 241 | 50% | 3,087 | 77 |
| 0.6.0 | 1,723 | 185,790 | 67 | 41,681 | 303 | 22% | 4,033 | 84 |
| New | 825† | 284,652 | 54 | 29,229 | 268 | 30% | 3,326 | 76 |

† This includes one of the runs below. Five of the six were disturbed, so they rank nothing. They do show that either version falls seconds behind once its host takes a share of the CPU.
The new code's stale share is higher because it says `fills_waiting` in a backlog, where 0.6.0 called those answers fresh.

## Other days, once each

| Run | Fills a second | Floor | Fill | Tick | Stale |
|---|---|---|---|---|---|
| FIX with pushed answers, seed 2101, disturbed | 74,552 | 119 | 77,070 | 10,355 | 78% |
| A wave of new terms, seed 2102 | 400,483 | 12 | 4,719 | 1,036 | 34% |
| A twentieth of scale 10 with sequenced feeds, seed 2103 | 256,093, with its backlog | 14 | 16,908 | 860 | 42% |

## After the reviews, once each

These runs are of `f0d8ffec5`, in the order shown. The last ran on another machine of 32 cores, whose stolen time was not measured.

| Run | Seed | Stolen, s | Fills a second | Floor | Fill | Tick | Stale |
|---|---|---|---|---|---|---|---|
| Text identities | 3301 | 2,395 | 169,581 | 129 | 63,439 | 438 | 62% |
| A wave of new terms | 3302 | 3,244 | 37,183 | 1,229 | 96,993 | 3,195 | 69% |
| FIX with polled answers | 3303 | 899 | 118,039 | 52 | 29,622 | 1,253 | 77% |
| FIX with pushed answers | 3304 | 85 | 394,998 | 15 | 4,112 | 249 | 2.5% |
| A twentieth of scale 10 | 3305 | 5 | 34,183 | 14 | 31,064 | 1,196 | 100% |
| The peak with numbered fills | 3306 | 9 | 399,963 | 12 | 46 | 68 | 0% |
| A twentieth of scale 10 | 2103 | | 220,314, with its backlog | 18 | 5,112 | 440 | 16% |

The benchmark marked the first three as disturbed. Seed 3305 collapsed on a quiet host, so its host is not the cause. Whether its book or chance is the cause was not traced.

## The ledger's thread alone

Four runs of each on a busy machine gave 134 to 161 ns for a numbered fill in 0.6.0, and 147 to 162 now. An execution took 626 to 716 ns, and takes 718 to 767.
