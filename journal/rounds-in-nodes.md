# Why a round was three times slower in a node than alone

**Decision.** A round ends with its slowest worker, so workers now help each other. An idle thread runs the tasks of one that has not woken yet, and a worker that has finished a round sweeps
the tiles of those that have not. The kernels no longer allocate on processors without AVX-512. Fills still wait for an epoch.

## The problem

An epoch took 36 ms of CPU in `EngineBench` and 73 to 99 in a node. We traced every stage of a fill and a tick at scale 1, with three nodes and the load on one 32-core virtual machine.
[The patch](prototypes/stage-trace.patch) applies to 46946e7d. The host was disturbed, and this is one run. Figures are means in ms, for the waits near each percentile.

| A fill | All | Client and forwarding | Admission | Commit | `ledger` | Workers | Reply |
|---|---|---|---|---|---|---|---|
| p50 | 50 | 5.5 | 3.6 | 6.4 | 2.8 | 28.6 | 3.0 |
| p99 of those that met no collection | 178 | 19 | 122 | 6.5 | 3.2 | 23.8 | 3.2 |

| A tick | All | Until the cut | Commit | `ledger` | Until the last worker arrives | Round | Crossings and stream |
|---|---|---|---|---|---|---|---|
| p50 | 83 | 31.6 | 8.0 | 2.9 | 3.6 | 32.7 | 4.5 |
| p99 of those that met no collection | 147 | 54.6 | 11.8 | 5.1 | 19.2 | 50.5 | 6.5 |

A round used about 12 ms of each worker's CPU, but lasted 33. The pacer doubles that into the interval between epochs, so a tick paid for it twice. The workers' shares of the work were even.

## The causes

- **The timed machine had no AVX-512, and the development machine has.** We had assumed that they were alike. Its loops over records cost three times as much, and its other work twice.
  Without AVX-512 the compiler does not compile `reduceLanes(MIN)` of longs, so every class put a vector on the heap in every round. `RoundAllocationTest` had only narrowed the vectors, which keeps the
  newer instructions. It now runs with `-XX:UseAVX=2` too. **Profile with that option.**
- **Some worker is usually late or shares its core.** Eight threads are woken together, on a virtual machine whose host is busy.
- Flags were 16% of the workers' time on a calm day, half of it counted as the epoch's. [flags-in-answers.md](flags-in-answers.md) has that.

The node's compiler options cost at most 4%, and the Vector API's range checks nothing that we could measure.

## Workers that help each other

Six settings took turns of 2 s within one run at scale 1, before the fix for AVX2. We ran that once on a quiet host, where the floor's p99 was 13 ms, and once on a machine that other work had overloaded. Figures are ms.

| Where workers run | Help | Quiet: a round, p50 / p90 | Fill, p99 | Tick, p99 | Overloaded: a round, p50 / p90 |
|---|---|---|---|---|---|
| Placed by the kernel | No | 12.2 / 17 | 44 | 69 | 39 / 72 |
| **Placed by the kernel** | **Yes** | 10.5 / 13 | 30 | 61 | 23 / 51 |
| Each on its own four cores, which the three nodes share | No | 12.4 / 18 | 49 | 77 | 47 / 129 |
| The same | Yes | 10.7 / 13 | 38 | 65 | 33 / 64 |
| Each on its own core | No | 12.5 / 17 | 45 | 72 | 47 / 134 |
| The same | Yes | 11.0 / 14 | 41 | 64 | 36 / 88 |

We had expected pinning to win, as it does [on a machine with few cores](balancing.md#keeping-workers-to-cores). It lost, so nodes that share a host still don't pin their workers.

The two kinds of help were not timed apart. Helping with tiles costs about 2% more CPU when eight workers share four cores.

The pacer also goes by the median of the last three epochs, since a single slow one has usually met a collection. That was not timed.

## A shorter interval

On the quiet host, the slowest ticks waited 32 of their 69 ms for the next cut, and 22 for the round. So we let intervals of 25 and 20 ms take turns, after the fix for AVX2. The host took some of the cores' time.

| Least interval | Fill, p50 / p99 | Tick, p50 / p99 |
|---|---|---|
| **25 ms** | 16 / 71 | 42 / 88 |
| 20 ms | 18 / 61 | 41 / 96 |

That one run shows no gain, so the interval stays. A quiet run of the same build gave only its totals, for both intervals together: p99 of 39 ms for fills and 68 for ticks, and 69 ms of CPU an epoch against 75
before the fix, on another seed. The allocation was therefore only a small part of an epoch's CPU. We think that most of the rest is the slower processor, but have not run `EngineBench` on it.

## The kernels

The limit for a calm round is [about 8 ms](sheet.md#the-limit). Of 32 ms on a quiet host, records took 17: 3 to stream them, 11 with everything in the cache, and 3 more for rows and totals that were not.
Writing rows, fetching them, holders and groups took about 4 each. So no one change gains much. Variants took turns by epoch in one `EngineBench` with eight workers, unless a share of a profile is given.

| Change | Without; with it | Kept |
|---|---|---|
| No vector on the heap, with AVX2. Shares of a profile, without the collector's work | 26.6%; 23.3% | Yes |
| Loops without nesting for straddles and for spreads of one or two covers | 9.1%; 7.3% | Yes |
| Pushing to holders after the totals have been read, with their lists read ahead | 9.8%; 8.7% | Yes |
| Sweeping grouped classes with their tile: the usual book; every stock in a group | 32.7; 32.6, and 68.4; 65.7 ms | Yes |
| 512-bit vectors for classes | 40.3; 39.4 | No: a second set of kernels |
| Two-leg classes with no minimum and no guard, as a bound on what a new row layout could gain | 40.3; 39.0 | No |
| [Classes summed exactly in doubles](prototypes/classes-in-doubles.patch), with AVX2 | 40.1; 40.2 | No |
| Scalar minimums; vectors and totals in two loops. Both with AVX2 | 37.8; 38.3; 38.4 | No |
| Scalar pushes to holders, with AVX2 | 40.1; 41.6 | No |
| Fetching rules rows and stress rows in separate passes | 40.1; 56.7 | No |
| Not fetching a tile's rows ahead | 38.4; 49.4 | No |
| Booking a batch's fills in the order of their nets' forms | 667; 670 ns a fill | No |

A fill's profile is flat: no method has over 5%, apart from bringing lots up to date.

## Not built

[Fills that pass an epoch](passing-epochs.md) need a second sheet, and the `ledger` thread's verdicts on marks and vectors before the epoch is applied. Sweeping a batch's own accounts first would need neither.
But 741 accounts have a third of all legs and over half of the fills, and a few milliseconds of fills reach most of those legs.
