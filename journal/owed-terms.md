# Owed terms, and judging a delivery again

Version 4 gave an option one doubt, which flagged those who held it. It judged a delivery and a lapse once. Each was right only if the inputs came in the manual's order.

## An option owes terms for each action

`OwedTerms` keeps the times of the actions whose terms an option lacks. An adjustment answers one of them, and a confirmation all.

| For a trade in such an option | For | Against |
|---|---|---|
| It waits in suspense | No new state | The position is then plainly wrong, where it is usually right. It does nothing for a trade that came before the action |
| The doubt flags all who have ever held the option | It needs no times | It flags those who sold out before the action, whose figures are right |
| **It is booked, and flags its account** | The best figure meanwhile, and the same rule in either order | A doubt for each account and option |

A settlement is refused instead, as it is final and the adjustment could not put it right.

## A delivery is taken back when its facts change

`BookedDeliveries` keeps what each was booked as. A late split or adjustment, a bust or an earlier fill marks it, and after that input `Deliveries` books
the opposite trades at its own time and places it again. So it ends as if it had come last.

- Flagging it was the earlier rule for adjustments. That is kept only where a statement or a merger has come since, as either may have moved the same shares.
- It is taken back after the conversion and not before. A late split takes back later dividends and pays them again, and a trade in between would get its share twice.
- New terms alone don't have the holding checked again. That check is of the present holding, and would fail for an account that has since written the same option.
- Changes are netted over one input, so a correction of a price disturbs nothing.

## What it costs

Four new parts of a snapshot, which are empty under earlier versions. A delivery stays in memory until its option is forgotten. The benchmark has neither deliveries nor doubted options, and was not run again.
