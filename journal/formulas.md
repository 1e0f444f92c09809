# Formulas that were checked against themselves

The engine and the reference share their formulas, so comparing them can't show a wrong one. `EqualTermsTest` compares two statements of the same thing instead:
a schedule and the same rates in the instruments, pence and pounds, a factored bond and a plain one.

## Schedules

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a fund learn its index's row? | Its terms carry the index's class and label | Looking the index up. A what-if's market lists only what the account holds |
| What does a stock that leaves its group cost? | The stock in full and the group without it, less the group with it. The classes' surcharges then leave it out | The whole group as every surcharge's netting set. Offsets would then reduce surcharges, which the manual rules out, and every scheduled group would need the reference calculation in each round |

The property test first failed by 15.89 on an account with two netting sets. Wider moves had missed one set's worst point, and no set is charged less than by the regulatory terms. The test now holds one set in each account.

## SPAN

| Question | Chosen | Rejected, and why |
|---|---|---|
| A multiplier is not the file's size | Scale it. An option's strike has matched, so its unit of price is the file's. A future's price must show the same, or that only the unit differs | Always scaling, which charges corn in dollars a hundredfold. Always flagging, which leaves NSE's lots no remedy |
| Which rate class? | The maintenance class, and a refusal if there are several figures for it | Guessing that Takasbank's factor of class 1 on itself is its maintenance class's. That is applied only if the load names class 2 |
| What ends the flag on an adjusted option's old series? | Another series, or `none` in between | Stating it again, which every daily file does |
| Is a future-style long option limited to its value? | Yes. Shortfall books its premium like any other, so equity can lose no more | Leaving it out |
| A file that version 6 stored has no sizes or months | It is flagged until it is loaded again | Trusting it until the next file |

A long option's limit moves with its mark, so an account with such a commodity is valued again, in decimals, in each round that moves one. This was not timed.
No clearing house's total was at hand for an option on a future. `oopDeltaMeth` other than `PERIOD` flags, since its values are not documented in the schema.

## A stated rate that leaves no time value

A European option with a month or more to run is flagged if its mark implies under half of an ordinary volatility, and that volatility would give it a time value of 1% of the underlying. The figures are judgements, and were not fitted to market data.
A wrong rate that leaves more time value still passes. Put-call parity would show the true forward, and is the next thing to try.

## Early exercise is flagged

A flag for long-dated short puts in the money was the plan. A copy of the model in Python was compared with a tree of 150 steps, at 4.5%, for a fall of 15% from 100. The figures are the model's and the tree's, for one contract.

| Years, volatility | Strike 90 | Strike 100 | Strike 115 |
|---|---|---|---|
| 0.5, 0.2 | 522, 553 | 1,026, 1,031 | 1,500, 1,475 |
| 0.5, 0.4 | 568, 583 | 781, 815 | 1,043, 1,116 |
| 1, 0.2 | 496, 546 | 876, 917 | 1,500, 1,407 |
| 2, 0.4 | 468, 516 | 565, 638 | 692, 813 |

The error passes the model's tolerance of 25 at six months, and out of the money. So a flag by age and moneyness would hide much of it.
`EarlyExercise` takes half of what exercising could earn until the expiry, times the option's delta after the stress move, and flags if that passes the tolerance.
Of 5,000 random calls and puts, with rates of up to 6% and yields of up to 4%, none that was left unflagged was charged over 25 less than by the tree. About a third were flagged.

That bound ignores what exercising gives up, so it flagged calls on stocks that yield less than the interest rate. A flag now also needs 0.6 of the expected net earnings to pass the tolerance.
The table is of 40,000 random options, with moves of 4% to 40%, rates of up to 8% and yields of up to 6%. The ordinary ones have a move of 15%, a rate of 3.5% to 5.5%, a yield of up to 3.5% and up to a year to run.

| Rule | Flagged | Missed | Of 1,122 ordinary puts | Of 1,165 ordinary calls |
|---|---|---|---|---|
| The tree itself | 3,122 | 0 | 72 | 1 |
| The bound alone | 15,653 | 0 | 389 | 260 |
| Also 0.6 of the net earnings | 10,434 | 0 | 345 | 33 |
| Also 0.5 of them | 9,741 | 1 | 324 | 24 |

Taking off a part of the earnings at the present price gained little more. A tree in the flag itself was not tried, as an option is anchored again whenever its stock moves by 0.15%.
With no stated rate nothing is flagged. Only an approximation of early exercise, in both the scalar and the vector pricer, would spare a firm the vectors.
