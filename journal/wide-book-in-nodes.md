# Why a million instruments collapsed three real nodes

## The problem

`bench --scale 10 --share 20` has 1.2 million instruments, 10 million ticks and 200,000 fills a second. Each stage had kept up in its own benchmark, yet the nodes
took 3,500 fills a second, every answer was stale, and no thread of theirs was busy. We traced each epoch from its cut to its sweep in all three nodes, beside a profile.

The rate of fills was a symptom. The load generator reads a stale answer again until it is fresh, and sends nothing new while 500,000 are waiting. So the question was why prices were late.

## The causes

| Cause | How it showed | Change |
|---|---|---|
| **The open never ended.** Every instrument is flagged until its feed names it, and an epoch named 16,384, lowest first. An answer lists its ten lowest flags, so each of 73 epochs made the workers search every account's positions | Mentions were still being journaled after 47 s, and flags took 60% of the workers' time | Six epochs, highest ids first, with no search for each instrument's holders |
| **A round was three or more sweeps.** An epoch held 65,536 marks, and a 50 ms round has 133,000. The sheet engine sweeps everything for each epoch, so longer rounds gave no relief | Read in the code. Release 0.5.0's engine paid by the mark, which is probably why it did better | From version 6 an epoch holds 524,288 |
| **Followers relayed every tick.** They allowed 25 ms for an epoch to be encoded, committed and applied, whatever its size | 1 to 2.8 million marks a second from each, which took a quarter of the leader's price thread and most of their own | They allow 500 ns more for each mark of the last epoch |
| **A slow leader was sent everything again,** and each relay was also conflated for that case | `Conflation` had 42 to 50% of every price thread | The leader reports a lost relay when the next arrives, so only the last has a short timer. Only resent ticks are conflated |
| **The leader built relays for itself,** and threw them away | A tenth of its price thread | It no longer does |
| **The load generator took 16 cores** | See below | |

With `DeskSpeed 10` and 40 ms rounds, the two changes to followers gave:

| The follower is behind by | MB/s relayed, before | After | Its ms of CPU in each 25, before | After |
|---|---|---|---|---|
| 30 ms | 3.5 | 0.06 | 10.9 | 9.7 |
| 60 ms | 15.1 | 0.12 | 12.6 | 7.7 |
| 100 ms | 10.3 | 11.6 | 15.7 | 12.4 |

The allowance delays only a fallback. A tick that the journal's watermark has passed is still relayed at once, and so is a feed that the leader asks for.

## The load generator

Each site drew and priced the same ticks for itself, at 150 ns each. They are now made once, before the run, and kept in eight bytes each. Tickers of a wide book wake every 2 ms instead of 0.25,
and keep late ticks in buckets, as one priority queue took a quarter of their time. A hash of 39 million ticks and fills of four books is the same as before.

| Build | Cores |
|---|---|
| At the start | 16 |
| Ticks made once for all sites, from one row for each instrument | 11.3 |
| Ticks made before the run, and tickers that wake every 1 ms | 8.7 |

A Java publisher of over 65,536 instruments now conflates for 8 ms while it is busy, as one of very many ticks already did.

## The ledger thread

`RepricingSpeed` on the wide book, with the old and new builds side by side and equal hashes:

| Change | ns a mark |
|---|---|
| A short loop for ordinary marks | 110 to 105 |
| An index's European options are checked only when it leaves a range in which none can contradict its rates | 114 to 100 |

What is left is spread over five tables, each a cache miss for a mark, and decoding. It is about four times the flat prototype's cost.

## Where it stands

**The case still misses its target by far.** These are single runs on 32 virtual cores of a Zen 3 machine, with no wrong answer. The builds also differ in the engine and the collector, so no row is the gain of one change.

| Build | Fills a second | Stale, % | Tick p99, ms | The open ends after, s | Epochs a second |
|---|---|---|---|---|---|
| At the start | 3,500 | 100 | 6,980 | | |
| One epoch for a round (a disturbed host) | 6,400 | 100 | 12,124 | | 2 |
| Fewer relays, and ticks made before the run | 87,000 | 88 | 848 | 25 | 10 |
| The open in six epochs, and feeds conflated for 8 ms | 182,000 | 77 | 461 | 7 | 14 |

The last run never cleared its backlog, so its fill p99 is 23 s. The stale share counts each repeated read. Its leader used 3.0 cores for the workers, 0.76 for prices, and 0.53 each for the ledger and the clients. The load generator used 7.8.

| An epoch at the leader, ms | p50 | p90 | p99 |
|---|---|---|---|
| Its oldest watermark's age at the cut | 36 | 154 | 272 |
| From the cut to the ledger | 27 | 47 | 75 |
| In the ledger | 19 | 34 | 52 |
| In the workers | 58 | 98 | 165 |
| Until the next cut | 62 | 100 | 158 |

The medians and the feed's clock error add up to 212 of the 250 ms that an answer may be old, so any burst makes answers stale. Two things would help most:

- **The sweep takes 185 ms of CPU in a node,** against 55 alone on a newer processor. Writing rows is a third of it.
- **The price thread is full in a burst.** It also takes 36, 111 and 159 ms to finish with an epoch that the ledger has applied, as that waits in one queue behind the feeds' messages.
  It could take commits first, encode epochs on another thread, or be divided by feed. A leader could also drop its ticks unread once the epoch that it cut after them commits. None of these was built.

## What did not help

- **Pricing ticks in columns,** so that the compiler might vectorize the noise: 175 ns a tick against 150, on shared cores.
- **Huge pages for the load generator.** ZGC gets none on these hosts. Shenandoah has them, and `PublisherSpeed` was no faster.
- **A hash table for instruments' flags.** It ended them faster than the tree, but a snapshot then took half a second to list them in order. They are in a list by id.
- **Three nodes on four cores** as a model. Compilers and the generator starve them, whatever the book.
