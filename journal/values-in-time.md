# A value keeps its time

## The problem

The deciding shard compared [`stated_at`](stated-at.md) and then took it off the row. Whatever applied the row had to guess its age from its arrival or its figures.
Other values had the same fault: an override ignored dividends, an order's total had its report's time, and a missing time agreed with any other.

## What was chosen

A value stands only if no action or redefinition lies between its time and now. Otherwise it is converted where the result is certain, and reported or flagged where it is not.
Rows of terms and vectors now reach every shard with their time.

| Value | Event | Result | Rejected |
|---|---|---|---|
| A vector | A day has passed, or the option's payoff changes | The model takes over | Keeping a vector that is dated after the change but came first. A late correction would leave it standing |
| A row's price | A split | Taken if it is later, reported if it is earlier | Making it a tick, after which later rows would no longer count |
| A new option | A dividend or merger since its row | It owes terms | Refusing it, which would turn down ordinary files for each untyped dividend |
| A strike or liquid quantity | Its split is still to come | It waits | A flag, since the figure is known |
| Other changed terms | An uneven split, special dividend or adjustment is to come | The option owes terms at once | Taking them back. An operator might then confirm terms that were no longer there |
| An override | A later dividend | It is lowered | A flag, since a split converts it too |
| An order's total | A cut-off within its trade date | It is late cash from the start of that date | Keeping each order's last fill time, which costs a write for each fill |
| A repeat | Its original has no time | It flags | |

The two new times of an option are kept as columns of `TermTimes`, so they need no new part of the snapshot and are forgotten with the instrument.

`RowsAcrossSplits` and the recognition of replaced figures stay. A row's `stated_at` is when it was exported, and vendors publish new terms both before and after a split, so the time alone does not give the shares.

No rule here adds work for a fill, or for a mark on the fast path.
