# A trading core apart from the back office

## The problem

One thread judges every input of a shard. In 0.3.0 a fill cost it 400 to 550 ns in a node, so it was full at 1.5 million a second, and a burst of 80,000
queued behind it. The code was no better placed. A fill asked a dozen back-office tables whether they had a say, and was copied three times on its way to a
worker. Every rarer change crossed to the workers as a closure, and one package held about a hundred files.

The goal was 0.35 of the old cost. **It was missed: a fill costs about 0.5 of it in bursts, and 0.74 at a node's even pace.**

## How it is measured

`FrontSpeed` had said 62 to 94 ns ([front.md](front.md)), as its workers dropped their work. It left out waking them, and sharing caches and memory with them.
`LedgerThreadSpeed` replaces it. Seven real workers book the benchmark's fills and answer a third of them, with epochs between, and it reads the thread's own CPU time.
One fill in 21 is a repeat. Entries come every 1.5 ms, and then 80,000 fills at a time. On 0.3.0 it gave 437 ns at best, which is what nodes show.

    java @jvm/node.options @jvm/all.options -XX:+UseTransparentHugePages -Xms4g -Dversion=V3 -Dseed=51 -Dseconds=5 \
        -cp 'harness/target/test-classes:harness/target/classes:cli/target/lib/*' org.shortfall.harness.micro.LedgerThreadSpeed

To run it on 0.3.0, copy the file as of c2036e0f into that release, write `Spill.HEAP` for `IdentityStore.temporary()`, and add `-Dask=true`. With `-Dversion=V3`
both builds must print the same state hash, and did in every run here.

## Results

On one 8-core virtual machine with a busy host, where the release cost more than it had on others. Builds took turns, with three seeds each, and each row has the changes
above it. Figures are ns of the thread's CPU for a fill.

| Build | In bursts | At a node's pace | Bytes allocated |
|---|---|---|---|
| 0.3.0 | 416, 431, 393 | 726, 726, 754 | 73 |
| A ring for each worker, and effects as values | 420, 490, 442 | 776, 841, 736 | 41 |
| The core, a row at a time; counters for progress | 377, 364, 371 | 668, 676, 643 | 34 |
| The core, a column at a time; no balancer; longer hand-overs | 204, 211, 224 | 558, 580, 525 | 34 |
| 0.3.0 again, with new seeds | 432, 442, 407 | 787, 763, 757 | 73 |
| Blocks of originals are used again | 218, 205, 234 | 568, 554, 576 | 11 |

Each later row also has whatever else had changed since 0.3.0, which before the ring gave 376 against 351 in one pair of runs. So the ring only saved garbage. What is still allocated is
each input's outcome and account, and a few objects for each batch. On a quieter machine one pair of runs gave 184 against 315 in bursts, and 401 against 572.
As one shard of four (`-Dscale=4`), which sees one number in four, one pair gave 293 against 523, and 503 against 610.

## The design

**Clearance.** The core books a fill if its account's bit and its instrument's bit are set, its time is in one span, and its price is plausible. Anything else is
referred to the code that judged all fills before. The bits are a cache and no part of the state: the core asks when one is missing, and the back office only clears them.
Keeping them exact would have needed every rule to set them too. The span covers the rules that go by time, such as a statement's cut-off or a split to come, so a
stock that split last year is as quick as any other.

The danger is a rule that forgets to say so. `TradingCoreTest` gives the same journals to a shard with the core and one without, and compares effects, outcomes and hashes. Of 12 faults
put into the clearance by hand, the first tests missed two: a renaming, and an account that a fork had moved. Both now fail a test.

**Columns.** The thread sleeps between entries and shares its core, so its tables are cold each time. A long loop over rows waits for one miss after another. Each stage is now a short loop over up to 512 rows, and
fingerprints and range checks are loops that the compiler can do several rows at a time. After a referred row the core looks less far ahead, so a batch that is all referred is not cleared 512 times.

**Append, and look back later.** All of these leave the stored state as it was.

| Table | Was, for each fill | Now |
|---|---|---|
| A source's numbers | A search and an insertion | A bit in one word, which goes to the set with up to 63 others |
| Originals | Linked into a hash chain | Appended, and linked when a repeat is not found among those linked already |
| Times of fills that are no longer kept | A random write to a table by instrument | 65,536 at a time, or when a split, statement or snapshot asks |

These three and the columns landed together, so their gains are known only from profiles. As shares of the thread in bursts, numbers and originals went from 14% to 7%, and old fills' times
from 5.6% to 5.4% of a total that was a third smaller.

**Rings.** The apply thread writes rows where the worker reads them. It may never wait, in the simulator least of all, so a full ring doubles. A step is one small
record for each hand-over, and stays in its queue until it has ended. So any thread can tell the workers' progress by looking, where a check used to wake each of them.
A worker that lags books up to 2,048 waiting trades together. That gain was not measured.

I first meant a worker to take steps as soon as they were published. That is wrong: a doubt about a late tick reaches a worker as a task, and a
later fill could have been answered ahead of it. A run of steps counts only once its own task arrives.

**Effects** are sealed records, so the compiler refuses a closure. Work that is no input's effect, such as starting a list or a snapshot, still crosses as a function.

**Packages.** The back office has nine, by subject. `ArchitectureTest` keeps the core and the tables from depending on it. Its own classes still find each other through `Sections`, which 60 of
them name, and the move made 574 members public. Giving each only what it needs would first mean breaking their cycles: splits pay dividends again, and dividends bring on splits.

## What is left

Shares are by `perf`, scaled to the quieter machine's 184 ns in bursts.

| Work | ns | Why |
|---|---|---|
| Writing the recent fills and the rings | 35 | 80 bytes to cold memory |
| Decoding, ids and fingerprints | 32 | Eight columns |
| The price check | 31 | One random line, which no earlier stage has touched |
| Identities | 25 | |
| Old fills' times | 18 | Reading them again |
| The two bits | 12 | |
| The kernel, and each batch's own work | About 30 | |

At a node's pace about half of the cost is waking seven workers for each 600 fills, at 20 to 30 µs each on a virtual machine. That is about an eighth of a core, and goes away as
the load rises and workers stop sleeping. One worker could wake the others, which would flatter this figure, save no CPU, and add that worker's wait for a core to every answer. It was not built.

Judging identities on several threads was not built either. They are a seventh of the cost, so even free ones would leave 0.45. Reaching 0.35 takes fewer bytes: recent fills kept
as references to their journal entries, which are in memory anyway, and a price band kept beside each instrument's bit.

## Tried, with no gain above the noise

The host's speed moved by a third between runs, so these are a fill's cost in bursts over a mark's in the same run, on two seeds. As landed it was 1.49 and 1.53.

| Change | Result |
|---|---|
| Fewer instructions in three loops: finding a name's instrument, sorting options from stocks, and noting old times | 1.42 and 1.49. Dropped |
| Handing over after 1,024 inputs, as 0.3.0 did, in place of 4,096 | 1.48 and 1.59. The longer one stays, as it makes a quarter as many steps |

## Wrong guesses

- That the three copies and the closures were the cost. They were most of the garbage, and none of the time.
- That skipping the back office's questions would halve it. They were cheap, well-predicted branches, and that gained about a tenth. The time was in misses that did not overlap.
- That the first runs were slow for want of huge pages. With them, bursts took 281 ns against 288.
- The benchmark's own set-up gave each source one very high number, which sent its fills down the path for numbers out of order: 225 ns against 184. A real source that does so pays the same.
