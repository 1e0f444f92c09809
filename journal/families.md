# Families: charging version 2 incrementally

The nets described here were replaced by those of [nets.md](nets.md). `RevaluationBench` is in `807cd548`.

**Decision.** An account's positions in one family (an underlying with its options, a class, a group, a class of futures) lie side by
side as a *net*. The lists of [revaluation](revaluation.md) still charge each position alone, and a net adds the difference. Most of that
difference is constant between events, and the rest is condensed so that a tick reprices it without pairing or adding up options.

It is exact, and it missed its aim of costing no more than version 1. An epoch takes 1.1 to 1.4 times as long on the same book, and over twice as
long on a book of strategies. In a crash on that book it takes about six times as long.

## The problem

Version 1 had a list of short options and a list of classes for each underlying. Neither could say what else an account held in the
family, which pairing needs on every fill. What they could not hold was found by a search of the account, and valued by `Reference` on
every answer. New vectors were installed one position at a time, which took 185 ms for 44,000, and version 2 renews them all day.

## How it was measured

`RevaluationBench` drives five `Book`s with 10 ms epochs at peak, and renews vectors by the ledger's own bands, as if none were supplied.
Its options include `-Duntidy=true` for the book of strategies, `-Dday=CRASH`, `-Dturns=true` and `-Dactions=3`. Figures are the median epoch
of the slowest partition, on a 32-core AMD EPYC virtual machine that ran nothing else. They are three runs of each build in turn, in milliseconds.

| | Release 0.1.0, tidy book | `06bad73e`, tidy book | `06bad73e`, book of strategies |
|---|---|---|---|
| A calm epoch | 5.3, 5.8, 5.4 | 6.3, 7.9, 5.9 | 10.9, 12.4, 12.6 |
| Its 800 fills, a third of them answered | 0.9, 1.1, 1.0 | 1.5, 1.8, 1.5 | 2.0, 2.2, 2.3 |
| An epoch in a crash | 6.2, 9.2, 7.7 | Not run; 32 to 37 at `b6a1014` | 44, 47, 44 |
| Building every account | 1,350 to 1,580 | 2,240 to 2,490 | 2,210 to 2,740 |
| Heap of the five books, MiB | 789 | 1,040 | 970 |

The heap figures for version 2 include the opening quantities that statements need, and the lists of holders.

| One partition's work, with the sweep after it | First time | Second time |
|---|---|---|
| A new `long_rate` for every stock | 94 to 119 | 51 to 93 |
| Every vector | 46 to 62 | 31 to 47 |
| A new date, which pairs every net again | 114 to 140 | 104 to 187 |
| 200 splits of stocks that few hold | 44 to 72 | 17 to 29 |
| A split of the most held stock | 95 to 108 | 21 to 24 |
| 10,000 expiries | 355 to 561 | 280 to 441 |

A book does each of these in one go. So fills pass a large batch of rates or expiries only if it reaches the journal in parts.

## What a net costs in each state

| State | Holds | A tick costs |
|---|---|---|
| Resting | One constant | Nothing while marks stay in their bands |
| Moving, under `rules` | Terms: so many units of a figure that its holders share | The figure once, and 16 bytes for each term |
| Moving, under `portfolio` | Its options' gains added up, its stocks, and its cheap long options | The points that can be its worst |
| Set aside | What `Reference` made of its legs | `Reference` again, for that net alone |

Every state remembers what it put into the totals. So new terms need no old terms to undo, and what is set aside is in the totals like
the rest. That removed the special cases from answers, sweeps, exports and doubts. A changed net is charged when the totals are next
read, so building an account or splitting a stock charges each net once.

## The designs

Milliseconds of a thread's CPU time, on a machine at a load of one to four for each core. Release 0.1.0 took 7.2 to 10.1 there. Runs of one
build differ by a third, so only the large steps are real.

| Design | Commit | Tidy book, vectors standing | With 690 new vectors an epoch | Book of strategies |
|---|---|---|---|---|
| A formula for each paired net. A new vector recharges its whole family | `59909e1` | 12.0 | 22.9 | |
| Flat lists of terms. A new vector recharges only the nets that hold it | `ab9a4d1` | 11.7 | 17.4 | 22.6 |
| Figures from numbers in their own rows, never from `Terms` | `f1f21bb` | | | 10.5 to 13.4 |
| Only the figures, lists and points that a tick can change | `3b9be912` | | | 8.2 to 11.4 |
| Large nets keep their options' sums | `9982047d` | | | 8.0, beside 9.1 for the row above |

**An option's value.** A strategy needs its maintenance plus its options' value. The first design counted every short's value in
`Positions`, so a naked short's figure had to add it back, and each option's tick woke its family. Now a short's value is counted only once
some of it is paired. That needed no new bit, as a naked short has the same column as an option in a class.

**Limits that seldom bind.** No strategy may cost more than its legs apart, which makes every figure depend on its options' marks. A figure
is first worked out as if they were worth nothing. It reads them, and starts to hear their ticks, only if the limit could then bind.

**Resting classes.** Version 1 kept a range of marks for each moving class. Here a net is judged once, with each stock at the foot of
a 3% band. A higher mark can only widen the lead of the point where the stocks lose most, in a group too. So that one sum both charges the
net and shows that it may rest, and a resting stock needs no gains at its live mark.

**Finding an option's nets.** A list of nets for each option would cost every fill a miss, and would have to follow nets as they move. A new
vector instead scans its family's legs against a bit for each member, which is 2 to 4% of an epoch.

**Large nets.** The accounts that trade most have about 600 legs in a group, and adding those up was half of what recharging cost a fill. A net of
24 legs or more now keeps its options' sums, and a fill patches them. That alone made fills 12% faster and epochs 9% slower, as each new vector
threw the sums away. With vectors patched in too, fills were 23% faster and epochs 12%, in one run of each.

**Sharing the pricing.** All partitions get the same vectors at once, and the first to ask prices one for all. In the same order they would
all price the same option together, so each takes chunks of 32 in an order of its own.

**Holders.** Splits, expiries and dividends searched every account. `Positions` could not replace that search: it is net over books, and empty on a
replica that is catching up. So each instrument has a list of lots that is only appended to. It takes 8 bytes a lot.

**New rates.** Taking every position out and putting it back took 240 to 450 ms for all stocks, on the busy machine. A rate of method `rules` changes no
pairing and no resting class, so it now takes the walk that a tick takes.

**New groups and house multipliers.** A group or an offset moves only the stressed legs of its class from net to net. A house multiplier is applied
when an account is valued, so its nets are charged again only when it leaves 1 or returns to it. Before, both took out every position and put it back.
On 450,000 positions the workers' time fell from 2.4 s to 1.6 for 2,000 new groups, and from 1.8 s to 0.8 for 30,000 multipliers (one run each, on the
busy machine). That hardly shortened the wait of a fill sent over HTTP, which stood behind the whole call in the gateway's one client. With a second
client for such calls, the longest waits fell from 0.85 s to 0.25, and from 0.5 s to 0.05.

## Wrong guesses

- I expected most spreads to rest, as their width is usually under a tenth of the strike. Every option in the benchmark's book has over nine
  months to run, so every long leg has loan value, and not one paired net rests. It is the worst case for this design.
- I put figures for loans and adjusted options on a path that read `Terms`, thinking them rare. That was a quarter of an epoch.
- I expected reading whole lists ahead to help, as it had in version 1. It made no difference: 13.2 ms against 13.4.
- I expected working out only a net's contending points, and separate lists for an underlying's ticks and an option's, to gain a fifth.
  The first halved its own share, from 14% to 7%. The second gained 6% where feeds take turns.

## Where the time goes, and what is not built

One partition's calm epoch, on the book of strategies, before large nets kept their sums:

| Work | Amount | Share |
|---|---|---|
| Lists of positions | 409,000 records in 3,100 lists | 24% |
| Paired families | 44,000 figures, 111,000 terms and 11,000 formulas in 1,200 families | 28% |
| Nets that hold an option with a new vector | 1,800 nets with 35,000 legs, nearly all in two groups | 22% |
| Moving classes and groups | 13,000 | 13% |

A crash renews 19,000 vectors in each epoch, and recharges 52,000 nets with 233,000 legs. That follows from bands narrow enough for the 5% of
[repricing](repricing.md), so I do not expect any layout to bring it back to version 1's cost.

- Under `rules` a fill pairs its whole net again, and looks each figure up along a chain. Pairing only the ladder that changed is not built.
- A family's figures and rows are worked out in each of the five partitions. Dealing families to partitions would do that once. The terms and
  the nets, which are the larger part, would cost the same.
