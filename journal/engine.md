# The engine: push every account, or pull the small ones

## The problem

Under version 2's rules one 8-core node a site did not hold the peak, and its five workers were the limit. The engine *pushes*: an epoch walks the
holders of each changed instrument and brings every account's totals up to date, so an answer is a look-up. That costs about 3 cores on a calm day and 13 in
a crash, when one epoch can hold fills up for 140 ms. Its nets also have states that make it the hardest code in the project.

The other way is to *pull*: value an account from its legs only when an answer is wanted, or when it may have crossed zero. A *certificate* proves that it has
not. It is the account's distance from zero, less a bound on what each price move can have cost it.

## What was known beforehand

Earlier trials, on the benchmark's book but without fractions, currencies, house multipliers, doubts, changes of terms or guards against overflow, gave:

| Design | Cores: calm, 10 ms epochs | Crash, 25 ms | Longest step in a crash, ms |
|---|---|---|---|
| Push (the engine) | 4.4-4.8 | 10.4-11.4 | 142 |
| Hybrid: 661 large accounts pushed, the rest pulled | 2.8-3.5 | 4.8-5.0 | 8 |
| Pull everything | 3.6-4.0 | | |
| Value every account in every epoch | 7.9-8.8 | | |
| [Partitions by family](partitions.md) | 22% under push, but lopsided | | |
| Netting at marks that are anchored for a while | 1.3-1.7 | 2.9-3.6, at 10 ms | 11 |

The last is the fastest, and was rejected because it changes figures: 194 accounts were wrongly short at one moment of a crash, against 2.

## What was built

A complete hybrid behind `Book`'s interface. It is [prototypes/hybrid-engine.patch](prototypes/hybrid-engine.patch), which applies to c98b02c9.
One sheet of figures for a unit of each instrument is shared by the workers, which meet at a barrier to write it. Accounts of 1,024 positions or more are pushed,
family by family. The rest are pulled, with certificates. Fractions and vast positions go to `Reference`. It is 2,400 lines shorter than the engine.
Its property tests held every answer and crossing equal to `Reference`, and each of 18 bounds has a test. Whether those tests fail without their bounds was not tried.

The figures are ms of CPU for one 25 ms epoch at scale 1, on five workers with 70% of fills answered, so 25 is one core. They come from 8-core virtual machines
whose speed varied by half from run to run, so only the pairs marked as on one machine are close comparisons.

| Step | Calm | Crash |
|---|---|---|
| Push (the engine) | 72-83 | 313-330 |
| The incomplete hybrid of the earlier trial | 46-56; 76-103 on slow machines | 152-194 |
| 1. Pull everything, with a sheet in each worker | 169-210 | |
| 2. The sheet as flat arrays | 105-180 | |
| 3. Reading a batch's rows ahead | 148: worse | |
| 4. Valuing accounts in tiles of the sheet | No gain | |
| 5. No check for overflow in a leg's loop (5.7 ns a leg to 2.6), and leaner legs | 86-97 | 469-788 |
| 6. One shared sheet, and large accounts pushed | About 100, beside 76 for the incomplete hybrid on one machine | 478, in one run with a bug since mended |
| The same, beside push on one machine | 93 beside 94; 141 beside 141 | |

In those last two pairs an epoch's longest step had a p99 of 10 and 14 ms, against 33 and 59. Epochs were 16% cheaper, and fills with their answers 46% dearer.

Then in nodes, on three sites, with `--scale 1 --seed 7311`. Site A leads, and is sent 278,000 of the 400,000 fills a second. The first set of machines was slow,
and one of its clocks may have drifted. Both sets changed speed from minute to minute.

| Machines | Engine | Fills a second at A | Fill to answer at A, p99 | Stale at A; B; C |
|---|---|---|---|---|
| First | Push, three runs | 273,000; 150,000; 135,000 | 13, 42 and 29 s | Up to 1%; 15%; 11% |
| | Step 5 | 58,000 | | |
| | Step 6 | 40,000 | 72 s | 3%; 13%; 17% |
| | Step 6, with epochs allowed for in the leader's window | 51,000 | 77 s | 5%; 23%; 28% |
| Second | Push | All | 0.47 s | 0; 0; 0.015% |
| | Push, in three trials of other settings | All | 0.31, 0.34 and 5.6 s | Up to 3.8%; 0.5%; 1.8% |
| | Step 6, with that window | 201,000 | 17 s | 1.8%; 0.6%; 0.3% |

The last run's figures were checked against the fills sent and against recomputation, and none was wrong.

## The choice

Push stays. The hybrid saved no CPU alone, and was slower in every run in nodes. On the first machines an epoch took about 17 ms of each worker, against 9 alone.
A profile put 66 to 80% of the workers' time in epochs, about evenly in pushing large accounts and in valuing small ones whose certificates had run out.
Why a node doubles that is not known. The other threads may evict the sheet from the cache, and the barrier makes all five workers wait for the slowest.

## Wrong guesses

- That the earlier trial's gain would survive completeness. None of it did. Which of the added parts cost most was not measured.
- That pulling alone would do, and the pushed half could be left out. Tuning it took most of the effort, and it never got under push.
- That a sheet for each worker was cheap. One worker needed 73 ms for what five did in 86 to 97.
- That the leader's window caused the collapse in nodes. Mending the window changed little.
- That limits on inlining were the cause. They made no difference beyond the noise.
- That the engine could be judged alone. The first run in a node came late, and it was the one that decided.

## What would be tried next

With push, epochs take 65% of the workers' time at the peak, even in rounds of 50 ms. The profile is flat, and mostly waits for memory. The busiest worker has 40% more
to do than the idlest. Seven workers in place of five, one epoch in a round, rounds of 100 ms and a longer queue were each tried once, and no gain stood out from the noise.

Pushing is cheap for each leg (2.5 ns against 10 pulled), and its cost follows the ticks. The engine's waste is that each of five workers works out the same
figures for every family. A shared sheet under the present engine would keep the cheap answers and remove that. It has not been tried.

Large groups were a second problem. With all 15,000 stocks in 11 groups, a net of long and short stocks was worked out again whenever any stock of its group ticked.
An epoch of 6,000 such accounts went from 0.46 ms to 7.2 or more, and fusing the loops saved only 14 to 26%. The [new nets](nets.md) keep a sum for each class, and follow only the classes that moved.
