# Options at the epoch's marks

Up to version 4 an option kept its vector while the marks stayed in [bands](repricing.md). The brief says "exactly", and the error reached 39% of a requirement.

## Pricing

| Option | Why not |
|---|---|
| Narrower bands, or a renewal every 150 ms | Still inexact, and still depends on what came before |
| Flag an account whose excess is within the error | A fifth of the benchmark's accounts are within 3% of their requirement, so it would fire all day |
| Bands of zero | Runs the misprint checks of every option in every epoch, on the thread that fills wait for |
| **A new vector for every moved mark, with the bands left to start the misprint checks** | Chosen |

The first three were reasoned about and not built. A vector is now a function of the marks and terms, and of whether a supplied one stands. So no bounce may wait
for its turn any more, or a supplied vector would stand for a second too long. The underlying's band is at least a bounce wide instead, and an option's own band is
only what the misprint checks need.

The cost was measured before the fix was built, by the model that planned the repairs, in single `EngineBench` runs with bands of zero: the workers' CPU for an epoch went from 41 to 54 ms, or to 116 with no supplied vectors.

## An option that is not quoted

Keeping the volatility of the last quote would give a figure, but one that depends on which price of the underlying the quote is paired with. Two shards with
the same marks could then differ with no flag, and the option's own value would still be old. So the pairing only decides a flag.

- Times pair a quote with its underlying, not the order of arrival. A feed vouches for each price until the next. Prices by hand go with the nearest, or a file of
  options' closes that is loaded a second before the stocks' would flag every large mover.
- A quote that is older than the underlying's mark is paired by a history of eight levels for each instrument. I first kept only the mark at the last anchoring, and a tester found two ways past that.
- Only sellers who are charged by the vector are flagged, as for `no_model_price`. No other charge uses the model's volatility in the unsafe direction.
- A large move alone is not enough: options at a cent are not quoted for days. The old volatility must also change the worst loss by 0.25% of the underlying. That takes two
  pricings on the ledger's thread, and only for an option whose quote is overdue.

The benchmark's crash raises the flag for options that never tick, and now expects it of those alone.

The two thresholds are judgement, and were not fitted to market data. Under them, a mark is taken as current.
