# The open bugs of prices, and what each fix would need

A developer of the price desk (a model) went through these once more. Only the check of early exercise was built. The rest is reasoning, and no second reader has attacked it.

## Two days with the same inputs

In each row the cluster gets the same bytes on both days, so a rule that flags the first also flags the second.

| The bug | The ordinary day that looks the same | What would tell them apart |
|---|---|---|
| [A vendor drops a symbol](bugs/dropped-symbol-stays-fresh.md) that its publisher still names | The stock is halted, or its exchange has closed for the night while the feed's others trade | The publisher opens a new image, or the instrument states a short `max_quiet`. A limit that is learnt from each instrument's gaps could narrow it, but never below a night or a holiday |
| [An Asian future in USD](bugs/asian-contract-in-dollars-outlives-its-expiry.md) expired ten minutes ago | An American one has not traded for ten minutes of its last day | `expires_at`. Requiring it ends the bug. That was tried, and flagged the oil future of `DayIT`'s ordinary day |
| [A copy skips a tick](lossy-feeds.md) with no gap in its numbers | The feed published no such tick | Another site's copy, which is one link's delay away. Waiting for a second site's watermark would add that delay to every age, and would fail whenever only one copy is live |
| [A rate of 0 is stated for 4.5%](bugs/wrong-rate-leaves-a-little-time-value.md), and a year's put at 6,600 on an index at 6,000 is marked at 650 | Rates are zero, and the volatility is 9.5% | A second mark: see below |

With the true rates that put implies 17.6%, and the hedged fund of `ModelFitsTheMarkTest` needs about 152,000 where it is charged 43,000.
The floor of 8% on the implied volatility trades this bug against a false flag: raising it flags more calm markets, and lowering it passes more wrong rates.

Put-call parity could narrow both. The call of that strike is worth 263 with the true rates and 50 with the wrong ones, which is fourteen times the model's tolerance.
It needs both options to be defined and quoted since the index last moved, and an index of such pairs in the ledger. A fund that holds only puts may have defined no call. It is the next thing to try.

## Early exercise: an approximation in the flag

[The flag](formulas.md#early-exercise-is-flagged) goes by a bound. [A prototype](prototypes/american-check.patch) then fits Barone-Adesi and Whaley's approximation to the mark,
and keeps the flag only if that exceeds the model by the tolerance, less a share of the bound for the approximation's own error.
It was compared with a tree of 150 steps at five points, on the options that the bound flags among 40,000 random ones and 4,000 ordinary puts.

| Rule | Flagged of the 40,000 | Missed | Flagged of the puts | Missed |
|---|---|---|---|---|
| The tree itself | 5,365 | 0 | 400 | 0 |
| The bound, as today | 12,152 | | 1,330 | |
| The approximation alone | 5,441 | 526 | 348 | 104 |
| With a share of 0.1 | 7,553 | 20 | 535 | 3 |
| With a share of 0.2 | 9,090 | 1 | 715 | 0 |

The last ends two thirds of the needless flags on ordinary puts. But it took about 5 µs for each option that the bound flags, on busy cores, where a whole vector takes about 0.4 µs.
That is on the `ledger` thread, whenever a stock moves by 0.15%. With 30,000 such puts a crash would add 150 ms to an epoch, and make every answer stale. It was not kept.
It could be if its verdict stood for a wider move than an anchor does, which needs a place in the snapshot.

## Ages by feed

Thousands of late ticks, and a symbol that only the far site has, both age a whole feed. Both err toward stale, and both have one cause: an answer carries a mask of feeds and at most ten late instruments.
A fix needs a second class of instruments within a feed, which differs by site, in every worker's valuations. It was not attempted.
