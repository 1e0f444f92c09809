# Sharing work evenly among the workers

**Chosen:** accounts go to workers by their ids and stay there, and each worker keeps to a core. Moving busy accounts was built, and later deleted.

## The problem

Accounts went to workers by their ids, modulo the number of workers. Trades are heavily skewed, so with seed 7311 the busiest of five workers had 138,000 of
the 408,000 fills a second, and the others 60,000 to 75,000. A burst ends with its slowest worker.

All runs are single runs of 30 s at `--scale 1 --seed 7311` on 8-core virtual machines at three sites. Their hosts were shared and grew busier: the same fill
cost a worker 2.4 to 4.4 µs from one run to another. So the counts and shares below can be trusted, and the waits rank only large differences.

## Where a slow fill's time went

Each batch was timed at every stage of the leader, at `006380cf`. The figures are means in ms, for the fills near each percentile.

| Fills near | Waiting to be proposed | Commit | The ledger's queue | Workers | All |
|---|---|---|---|---|---|
| p50 | 54 | 5 | 3 | 15 | 77 |
| p99 | 1,107 | 5 | 2 | 14 | 1,128 |

A fill waits for admission, and admission goes at the pace of the busiest worker of the slowest node. That one was 90% busy, and its neighbours 63 to 69%.
Waiting behind an epoch is the smaller part.

## What was tried

| Change, by itself | Fills a second of the busiest worker; of the idlest | The slowest node's busiest worker | Fill to answer at the leader, p50 / p99 |
|---|---|---|---|
| None: five workers, by id | 138,000; 60,000 | 90% | 120 / 4,145 |
| **Seven workers**, by id | 84,000; 37,000 | 61% | 26 / 199 |
| Five, balanced by time, moving accounts in the order of their ids | 113,000; 70,000 | 69% | 51 / 3,949 |
| Seven, the same | 78,000; 43,000 | 52% | 24 / 381 |
| Seven, by time, moving accounts that have just traded | 71,000; 51,000 | Busier hosts from here on | |
| **Seven, by counts of trades**, the same | 67,000; 55,000 | | |

The number of workers gained the most. Balancing took a further fifth off the busiest worker's fills, and its effect on the wait could not be told from noise.
With the later engine and one epoch a round, seven, six and five balanced workers gave 30 / 514, 41 / 815 and 54 / 2,130.

Time was a bad measure. On a node that is short of cores, a worker's time is mostly a matter of who preempted it, and one node moved 2.2 million lots back and forth
in 30 s. Counts need no clock, and settle: 130,000 to 160,000 lots moved in a run of 130 s, and about as many in one of 30.

Counts alone had a fault too. An account of over 8,192 lots never moves, so one of five workers could not get under 116,000 fills a second. It gave away its small accounts
all the same, and the others' epochs took 44 to 49% of their time against its 35%. A worker now stops when the share of its lots that it has given away equals its excess
of trades. That rule has a test, and was not timed by itself.

## How an account moved

Every book knows accounts by the shard's own ids. A move is a step in each of two workers, at one place in the journal's order, and the second waits for the first.
The facts are handed over as they are, with the account's own doubts and what the last sweep found. The rest is built again, at about 1.3 µs a lot to close and 2.4 to build.

A read goes straight to the worker that it believes has the account. If the account is not there, the read is made again through the apply thread.

The ledger's tests move accounts after nearly every trade. Leaving out any one of the four things that a move carries failed 70 or more of them. They also found a bug: an account
that had left a book, followed by an activation, made the next sweep throw.

## Why it was deleted

Its gain in the waits had never been told from noise, and fills had since become cheaper. So it was measured alone, with the skewed seed 7311: off for the first half of a run, and on for the second, with the same bursts.

| | Off | On |
|---|---|---|
| At the peak: fill to answer, p50 / p99 in ms | 24 / 88 | 28 / 118 |
| The slowest worker's time on an epoch, ms | 14.4 | 16.1 |
| Offered 1.4 million fills a second: MB/s journaled | 10.2 | 9.0 |

Each is one run, and the second half has a larger book, so this shows no harm. But it shows no gain either, and moves were the only case of a worker waiting for another, and of a read that had to be made again.
The code is at 5c0fbfeb.

## Keeping workers to cores

At the peak a node used five of its eight cores, yet its workers spent half as long waiting for a core as running. The kernel often woke two on one core, and an epoch ends with its slowest worker.
Settings took turns of 4 s within a run, with the same bursts. Figures are the leader's, in ms, and the last column is the workers' part of the slowest fills' wait.

| Seven workers | An epoch | Fill to answer, p99 | Tick to shortfall, p99 | In the workers |
|---|---|---|---|---|
| Placed by the kernel | 13.4 | 83 | 111 | 48 |
| **Each on a core** | 12.1 | 53 | 89 | 16 |
| The same, with time slices of 0.1 ms for the other threads, so that they preempt | 13.0 | 70 | 102 | 21 |
| The same, and workers never preempt (`SCHED_BATCH`) | 13.8 | 76 | 111 | 29 |

In ten earlier runs, keeping to cores lowered the fills' p99 in eight. A lower priority for the workers, real-time priority for the others and spinning were all worse or no better.

A lower priority for the threads with long tasks at first showed no gain either (52 against 45). But the worst waits of later runs came while the `snapshots` or `index` thread was busy, which is too seldom for short
turns to show. So it was tried again, with twelve turns of 5 s each way, on two sets of machines:

| In ms | Usual priority | Lower |
|---|---|---|
| Fill to answer p99 at A; B; C | 63; 110; 159 and 100; 127; 126 | 56; 119; 132 and 79; 91; 104 |
| Tick to shortfall p99 at A | 93 and 118 | 87 and 112 |
| An epoch at the leader | 12.5 and 16.4 | 11.5 and 14.8 |

Those runs used nice 19, and included `queries`. The node uses 10, so that an overload can't starve its snapshots, and leaves `queries` alone, as reads wait for it. That exact setting was not compared.

Fewer workers, with the node's other threads kept off their cores, shortened an epoch by a fifth. But those threads then queued behind each other, or behind a core that the host had taken:

| Fill to answer p99 at the leader's site, ms | The others go anywhere | They keep to the spare cores |
|---|---|---|
| Five workers | 172 | 52 |
| Six workers, in two runs | 78; 47 | 274; 74 |

So it is not done. Six workers that share their cores could not be told from seven.

## Not built

- More books than threads, with threads taking whichever has work. An epoch has a large cost for each book: 39 ms of CPU in one book, and 65 in seven.
- Moving large accounts in slices. The new worker would have to follow a second copy through every kind of input meanwhile.
