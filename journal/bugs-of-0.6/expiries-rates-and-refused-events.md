# Times of expiry, missing rates, and true events that were refused

Each problem was reproduced on 0.6.0 by a script against a local cluster, or was among its known issues. Dropped symbols have [their own page](../dropped-symbols.md).

## An expired contract counted as live

On expiry evening a put spread showed 50,000 of excess with no flag, and was 172,500 short once the assignment was loaded. US options had no time of expiry, so the
flag waited for 06:00 UTC. Separately, any other contract in USD counted as live for 30 minutes after its last price.

A US option now expires at 16:15 in New York, at 09:30 if it settles in the morning, and at 13:15 on the three half days. `UsOptionHours` has the rule for daylight saving time
in code, because the sites' JDKs may differ. Journaling the offset was the alternative, and would have needed a new input for a rule that has not changed since 2007.
No time is guessed for any other contract. The set of pending reviews now holds only those due by the end of the day, as it would otherwise have held every option.

`load` names the contracts that are defined without `expires_at` and need it.

## The benchmark's day of new terms failed its own check

The first guess was that splits made twins. The cause was in the benchmark's set-up, which gives the least popular options today's date as their expiry. Each chain has
two options with one strike and different dates, so these became one series under two names, and the cluster rightly flagged those who had traded them.
The day now passes over an option whose series is taken, and still expires as many. It also states `expires_at`, so that a run may start after the close.

## A missing interest rate was taken for zero

`no_interest_rate` is a doubt about terms, and so does not wait for quotes as `contradicted_rates` does. The benchmark's indexes state a rate of 0. A stated rate
makes the cluster doubt a volatility under 6%, and the benchmark drew some of 3%, so its index options now have at least 12%.

## True events were refused, and flagged nobody

| Event | Now | Why not more |
|---|---|---|
| Equal regular and special dividends | Both are paid if one source sends them | From two sources, or with only another pay date, the second row may be a correction. Paying it would be a wrong figure with no flag, so it is refused and flags the holders |
| A pay date before the ex date | Up to a week is accepted | The cash is still booked at the ex time. An opening or a cash break in between may have it already, and flags the holder |
| A bond's new factor | It is an adjustment, which reuses the eras of splits | The principal is not credited, as it is repaid at par and the custodian reports it |
| A new kind, multiplier or currency of something held | It is still refused, and the node journals a dispute | The row itself never reaches the journal, so the flag follows the refusal by one commit |

The first version of bond factors paid late trades their coupons at the present factor, which a test of shuffled inputs found. It also stopped the ledger, because an adjustment
notes its action on the underlying and a bond has none.

A stated type now decides whether options owe terms. OCC's threshold of 12.5 cents is applied to every stock in USD, as a firm's own names do not show who clears an option.

## Review (by a model)

**An adjustment that overtook its split flagged nobody.** It named its option by the symbol that the split would give, and was refused as undefined. Such rows were kept until a change of symbol or an alias gave the name, and a split was not among those.
The flag for every large dividend had hidden that, until a regular one stopped raising it (`AnyOrderTest`, seed 9100466). A split that takes effect on arrival now disputes those rows.
One that is still to come does not, because a dispute is carried to the other shards only with an input. That case needs an adjustment for which no action makes the option owe terms, and its sender is told of the refusal.

**Bonds** gave the right cash with two factors, a corrected factor, coupons, a redemption, openings on either side and a restart, in shuffled orders. A recovery that loses a factor was not tried.

**The benchmark's book is no easier.** At scale 1, the floor on volatility raises the prices of 797 of the 2,760 index options, among 60,000 instruments. The model already used a rate of 0, and no check changed.
The old quotes can't be kept: 66 of them imply a volatility under 6%, which the cluster doubts once a rate is stated.

**A dividend that differs only in its pay date** stays refused and flagged. A vendor's corrected date under a new number gives the same row, and would be paid twice with no flag.
