# How the benchmark makes its load and judges a run

Figures here are from a 32-core machine that other builds and tests were using. They explain choices and are not results.

## The problem

The load has to come from several hosts that can't talk to each other, since the network between them is what gets cut.
Every site must see the same ticks. A run of 25 minutes is 600 million fills, too many to write down, yet one lost fill
must show. And the generator must not flatter the engine: a book that drifts away from zero excess, or a clock that
stops while a client is blocked, would hide the costs that we want to know.

## Everything is a function of seed and schedule

Random numbers are addressed by key (SplitMix64 at an index) instead of drawn in turn. So a position, a trade or a price
at any moment can be computed alone, on any host.

- **Positions** are not stored. A book's slots divide the popularity curve into strata, and each draws from its own,
  which gives a skew with no repeats and no set to remember. Storing them would take 360 MB a process at scale 10 for the
  instruments alone.
- **Prices** are four wavelengths of interpolated noise on a cent grid, with a market factor and a bounce. A true random
  walk would have to be replayed by every fill that needs a price.
- **Fills** are round trips: odd numbers reverse a trade made 0.5 to 20 s of traffic earlier. The book keeps its size
  and accounts keep their excess, with no state in the generator. The first reversals wrap round to the last trades, so a
  whole run moves only cash, and one loaded book serves any number of runs.

The price is time. A fill takes 350 to 400 ns to make and a tick 55 ns; with the machine busy, 630 and 110. Part of a fill's cost
is `StrictMath`. `Math` may differ in its last bit between hosts, and one bit could choose another instrument.

Opening cash comes from the reference calculation (4.5 s on four cores at scale 1). A quick estimate in doubles was the
other option, but it would have been a second copy of the rules.

## Timing a breach

Only the generator can say which tick caused a shortfall, and for an ordinary account that would take a second margin
engine. So up to 240 accounts, from the largest down, also hold a stock of their own that steps 4% down and up. They take
fills like any other. A breach that is never reported stays open until the next, so conflation can't hide a stall.

A probe always crosses by a wide margin, and each step is a 4% move in some stock, which may suit or hurt a scheme that
skips accounts by bounds. The other accounts supply the close calls: at scale 1, 17,000 cross zero each second, far
more than I had guessed (a few thousand). I left that in.

Two first guesses failed their tests. A fall of 8.5% put 30% of the accounts in shortfall, not a third; it is now 11%.
That fall then outweighed a probe's step, which went from 6% of the account's gross holdings to 15%.

## Judging

| Option | Why, or why not |
|---|---|
| Count the acknowledgements | It trusts the product's word |
| Record every fill | Gigabytes, to be gathered from every host |
| Replay the generator, value by the reference, compare with each site's export | Chosen: it needs only the run's options |

A test loses or doubles single fills and expects exactly one wrong account each time. What this can't see is a trade and
its reversal both lost at the same price. It shares the rule formulas with the engine, so it can't catch a wrong rule;
the worked examples do that.

Samples are recomputed by the as-of query, also in a local run, where the data folder could be read directly. It is the
same code over the same files, and one path is less to keep right. Large accounts are sampled least, as each costs a
full recomputation.

## What counts as wrong

`wrong` adds up:

- accounts whose final export, at any site, differs from what the generator's own fills and closing ticks make it;
- sampled answers that differ from a recomputation at their tag, from a node's files;
- answers that differ between two sites at one tag;
- answers that are older than the token that another site gave;
- inputs refused or in conflict, answers that are missing or incomplete, and calls that the client gave up on;
- with `--day patchy`, answers for a probe account that are called fresh and lack a step of its stock from over 300 ms before.

With `--day doubts` an answer may be incomplete for the suspect stocks only. The final export must flag exactly the accounts that use them.
With `--day crash` it may be `lagging_option` for an index option that never ticks. More is allowed if its ticks are [few](bugs/crash-flags-true-put-prices.md) or [late](bugs/late-ticks-fail-the-benchmark.md).

The report also has these fields:

| JSON field | Is |
|---|---|
| `exports`, `stale_exports` | An export is one list at one tag, and is counted apart from other answers |
| `nodes.NAME.stolen_share`, `clock_offset_ms` | The same for each node. Its clock is compared with the nodes' median, before and after the run |
| `unfinished_waits` | Those with no fresh answer or event 1.5 s after the end. Each counts with its length so far |
| `timeline` | Each site by the second, and by 20 ms around gaps |

## What the first runs changed

- **I blamed the cold start for a backlog that never cleared.** The first seconds after a load are slow, so the warm-up
  now climbs to its rates. That did not rescue the run: the engine of that
  hour (c8fe880) topped out near 280,000 fills/s, with two thirds of its book threads' time in valuing accounts. With
  bbf58b8 the same run held 400,000.
- **Reading every stale answer again added load when the cluster had least to spare.** Repeated reads now go in rounds of
  64 until some come back fresh. The waits keep running meanwhile.
- **On two cores the compilers starved the cluster.** At scale 0.01 the median fill waited 4.8 s. With only the quick
  compiler it waited 18 ms, and the cores were still full. So on fewer than four cores the launcher leaves out the
  optimizing compiler, the generator sends every 5 ms, and the default scale is 0.005.
- **Load hosts need one clock** (foreseen, not seen). If one host sends a tick 20 ms early, another site's breach looks 20 ms quicker. Each
  load process takes the slowest node's clock, by the quickest of ten round trips. This has only been run on one host.

Memory is bounded by the client's window and by a cap on open re-reads: with a site dark for 50 s at scale 0.1, the
generator's live heap rose from 67 MB to 163 MB and stayed there.

## The generator's own stalls

On virtual machines fill to answer had a p99 of 48 ms, and the floor, which shares none of the product's code, had 19. Both ran in
the generator, whose heap was touching new pages. With that heap touched at start they were 12.8 and 8.1. So much of the tail that
release 0.1.0 published was the benchmark's. Comparisons now give the older generator the same options.

A load process that is not ready at the start refuses to run, and the check then counts the fills that it never sent as lost. That
once showed as 1.6 million wrong answers at scale 10. The same load with all eighteen processes running had none.

## An untidy workload

The product had been tuned to this benchmark's traffic. The default now draws its shape from the seed, and the old one remains as `--tidy`.

- **Faults in a feed** are drawn for each tick at each site, and a late one waits in a queue. The closing tick of every instrument still fixes the last
  marks. The probes' ticks are spared, or a breach could not be timed.
- **Bursts** are a multiple of the mean rate, and the rest of the second is lowered to keep that mean. Taking them as multiples of the quiet rate would
  have made them a fifth lower.
- **Strategies** had to keep positions computable from their slot. Pairs of slots draw a chain from strata as single slots drew an instrument. Stock that
  covers an option is in a book of its own, since nothing else could keep it from repeating a stock that the account holds alone.
- **Option marks** follow a hyperbola over the payoff. Black and Scholes would have added a logarithm and two exponentials to more than half of all ticks,
  and a delta with a gamma goes below intrinsic value in a crash.
- **Expiries** must not make a figure depend on the date, or a run across 06:00 UTC could not be checked. I first put them all in the 2090s. That gave
  every long option loan value, so that no spread could rest, and overstated the engine's cost. They now count from the first of the month, and keep clear
  of both expiry and the nine-month line.
- **The final check** once called two accounts in 60,000 wrong by a few hundred dollars. Each held two options of equal terms, which the rules pair in the
  order of their definitions, and the loader's clients race. The check now takes that order from the cluster.

The first run on three sites showed what no test had: [late ticks](late-ticks.md) that flooded the books, a [heap](garbage.md#a-heap-that-shrank) that
grew in pauses of most of a second, and exports that can't be fresh.

## The shape of the workload

Accounts and instruments are drawn with a Zipf skew, and the largest account takes 8% of
the fills at scale 1. One fill in twenty also enters at a second site.

The seed draws the rest within these ranges. `traffic` in the JSON gives the draw.

| | Default | `--tidy` |
|---|---|---|
| Options | Chains on stocks, indexes and futures, held as verticals, calendars, straddles, strangles, condors, butterflies, or with their stock. Marks follow the underlying along a convex curve. Indexes state an interest rate of 0, and their options have a volatility of at least 12%. A tenth of the chains have loan value. A loaded book lasts a month, and no figure depends on the date | Unrelated strikes with no expiry, held singly. Marks follow by their opening delta |
| Classes and groups | Two funds for each index, five indexes in a group; four months of each future, mostly held as spreads | None |
| Feeds | 1, 2, 4 or 8; 12 above scale 1 | 4; 12 above scale 1 |
| Ticks, at each site apart | 0.1 to 1% are late by 1 ms to 5 s, and 0.01 to 0.1% never come. Handlers vouch by the clock. The probes' ticks are on time | All on time |
| Instruments with no tick after the opening image | 2 to 10% | None |
| Bursts of fills and ticks together | 3 to 5 a second, each 3 to 10 times the mean rate for 5 to 20 ms | One 10 ms slot in 25, at 2 to 3.5 times |
| The busiest site's share of fills | 40 to 70% | A third |
| Resent history | Every minute or two a source resends its last 1 to 3 minutes, at 3 to 6 times its rate | None |
| A read of every account | Every 2 to 5 s, by name, at the sites in turn. An export follows every tenth | None |
| Reads with a token from another site | One at a time at each site, 10 ms apart or more | None |

| Option | Does |
|---|---|
| `--day patchy` | For 10 s, an eighth of the instruments tick only at the far site, and the metro sites' handlers don't notice. Then for 10 s the metro sites' feeds lag by 600 ms. The two spells meet in the middle of the run |
| `--day doubts` | The 20 most held stocks are suspect throughout, and 100 instruments that nobody holds are never priced. The next run ends these doubts |
| `--day terms` | In the middle of the run, at once: new rates and groups for every stock, house multipliers for a quarter of the accounts, and for each unit of scale 200 splits, 1,000 changes of symbol and 10,000 expiries. No two of the expiring options have one underlying, right and strike, as their common date would make them one series. No other run can follow on that cluster |
| `--via http` | The same by HTTP, and the ticks too. A fill's account is then read by the Java client, with the reply's token |
| `--via fix` | The same by six FIX sessions, two at each site. Each report is an order of its own, and names an option by its terms unless two have the same. A TestRequest shows that it is saved. The read that follows asks the leader first, and an answer flagged for a session's gap counts as stale |

## Telling a spoiled run

Hosts took up to three of a node's eight cores, clocks drifted by 140 ms in 90 minutes, and the report showed neither.

- **Stolen CPU** is the hypervisor's share in `/proc/stat`. Other processes on the same machine do not show in it, so a local run on a busy machine is not called disturbed.
- **Clocks.** A node's own `clock_error` can't see an error under half the far round trip, and a load host's clock may be the wrong one. So each load process times every
  node, by the quickest of ten round trips, and takes offsets from their median. It does so before and after the run, since a status waits in the ledger's queue under load.
  Nodes that shared one clock read within 0.5 ms on a quiet machine, within 5 on a busy one, and once 12 when it was swamped.
- **CPU.** The kernel already counts each thread's time, which costs the hot path nothing. Only an epoch's slices read that clock, twice each, and the rest is charged to fills.
  Timing runs of fills instead would have missed the work that they defer. The price is that wake-ups, reads and cold code count too: at scale 0.1 a text fill showed as 29 µs
  at 20,000 a second, and 8 µs at 129,000. Compare builds only at the same rates.

## Fills as a broker sends them

Neither HTTP nor FIX returns an answer with a fill, so the account is read once the fill is saved. HTTP gives a token for that read. FIX gives nothing: a TestRequest
shows that all before it is saved, and a confirmed read then gives the token. That adds a far round trip at the far site. A local read would have been quicker, but nothing
promises that it holds the fill once the session and the client use different nodes.

The senders write bytes themselves, to keep the generator small beside the node. On one thread a fill took 0.5 to 0.7 µs to make, and then 0.2 to 0.4 to write as JSON or 0.8 to 1.2 as FIX.
So 400,000 a second take under one core, before TLS and the reads. A FIX session that loses its node keeps its numbering, moves to the next, and resends. Starting a new numbering would have been
less code, but a node rightly takes that for lost fills.

These ran at scale 0.1 with `--fills 20k,200k --seconds 5`, before any work on these paths. The machine's load average was 60 or more, and in the rows marked * over 150, so they
show that each route falls behind and stays right, and not what it can do. `wrong` was 0 in all.

| Route | Fills a second, of 20,000 | Fill to answer, p99 | Of 200,000 | p99 |
|---|---|---|---|---|
| `--ids text` | 20,003 | 27 ms | 129,000 | 3.5 s |
| `--via http` | 25,700, with the warm-up's backlog | 8.2 s | 14,200 | 6.5 s |
| `--via http` * | 64 | 55 s | 0 | 45 s |
| `--via fix` | 9,400 | 28 s | 14,700 | 43 s |
| `--via fix` * | 395 | 45 s | 1,800 | 90 s |

It was 0 too at scale 0.02 with `--outage kill` by HTTP and by FIX, and with `--outage dark` by FIX. HTTP gives up on a request after 4 s, and the sender repeats it. So overload feeds itself:
in the starred run 306,000 fills were answered as duplicates, where the traffic has 59,000.

## Five million ticks

With `--wide --scale 0.5 --ticks 5M` the generator gave 3.2 to 4.6 million. A feed had one thread, and a seed may draw a single feed, as 5302 does. A tick of that book takes 50 ns to draw and 125 to price,
before it is published. Splitting the feed would have changed the traffic. Chunks are now drawn in turn and priced on any threads, ahead of their time, and the feed's own thread takes about 80 ns a tick.
That seed then gave all 5 million at each of three sites, with `--share 10`.

Fills are made up to 100 ms ahead for a like reason: a burst of ten times the mean outran the thread that made them, and its delay was counted in the product's wait.

## Limits

A local run has no packet loss, and its WAN proxy shares a process with the generator, so a pause there delays the links
too. The floor uses one TCP connection for each hop, so under loss it has stalls that the product's peer links avoid.

## The commits of the published runs

In [the figures of 0.3.0](figures-of-0.3.md), seeds 9501 to 9516 ran at `c41c2c62`. The other rows at half of the peak are of `2668ff96` and the builds around it, the peers' row of `4d73d1d6`,
and the steady runs of `2424539f` before its rebase. In [the earlier figures](figures-before-the-new-nets.md), seeds 8101 to 8108 ran at `7279fd42`, and seeds 7311 to 7314 at builds from `202e7334` on.
Release 0.2.0 is `864bc48e`.
