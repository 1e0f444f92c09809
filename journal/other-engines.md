# Engines that were not chosen

**Decision.** The engine goes on pushing marks. No other design that keeps the figures exact was much cheaper once it was complete, and the one that was far cheaper changes figures.
This study was of release 0.2.0, and came before [the complete hybrid](engine.md). Its code is in [prototypes/other-engines](prototypes/other-engines), where `run.sh` says how to run it.
That code calls anchored netting "version 3", which has nothing to do with the journal's version 3.

## The problem

At 10 ms epochs the engine took 4 to 5 cores on a calm day, and 17 to 20 in a crash. Only 5 of an epoch's 34 to 42 ms were its linear part. The rest was netting that follows every tick, and the overhead of each list.

| Net positions in an account | Accounts | Legs | Share of fills |
|---|---|---|---|
| Under 100 | 109,358 | 2.74M | 18% |
| 100 to 999 | 9,901 | 2.37M | 23% |
| 1,000 to 9,999 | 703 | 1.69M | 27% |
| 10,000 and more | 38 | 0.73M | 31% |

A calm epoch of 25 ms reaches 36% of the legs, 59% of the classes and groups, and 78% of the strategies. One in a crash reaches 63, 83 and 94%. A fifth of the accounts are within 3% of their requirement.

## The designs

Each ran the benchmark's book and traffic on five workers, with a third of the fills answered. Figures are cores of CPU, one for each round. The machine was shared, and runs of one build differed by up to twice.

| Design | Calm | Crash | An epoch's longest step in a crash, p99, ms |
|---|---|---|---|
| The engine of 0.2.0 | 5.2; 4.2; 4.5 | 19.7; 17.0; 18.6 | 77 to 101 |
| Value every account in every epoch, with AVX-512 | 7.9; 8.8 | 10.6; 11.3 | 0.9 |
| Value on demand, with certificates for the rest | 4.0; 3.6; 3.6 | 9.3; 7.8; 9.5 | 0.8 to 1.3 |
| The same, with the 661 largest accounts pushed | 3.1; 2.9; 2.2 | 7.2; 6.7; 7.6 | 5 to 25 |
| [Workers divided by family](partitions.md) | 3.9, beside 5.0 | Not run | |
| Flat lists, and every net that is reached worked out afresh | 4.9; 5.4; 6.1 | 8.0; 7.0; 10.3 | 13 to 19 |
| The same, with classes, groups and scans anchored | 3.1 | 5.3 | 18 |
| The same, with all netting anchored | 1.7; 1.3; 1.4 | 3.0; 2.9; 3.6 | 9 to 11 |

All but the last two gave the engine's hash of every answer and crossing. None had fractions, currencies, house multipliers, doubts, changes of terms or guards against overflow.
When the hybrid was given those, [its gain went](engine.md).

## Why anchored netting was rejected

It keeps equity and each position's own charge live, and works out the netting at marks that a family keeps until one of them leaves a band. A family then rests for 250 ms, and an epoch anchors only so many.

The table has the error in an account's excess, against a full repricing at live marks, as a percentage of its requirement. "Wrongly short" counts accounts at one moment, of 120,000.

| | Calm: p99; worst | Wrongly short | Crash: p99; worst | Wrongly short |
|---|---|---|---|---|
| The rules as they are | 0.11; 3.2 | 10 | 0.06; 8.2 | 2 |
| The same, but 50 ms old | 0.56; 22 | 156 | 8.8; 115 | 249 |
| Classes, groups and scans anchored | 0.25; 6.5 | 28 | 1.6; 105 | 50 |
| All netting anchored | 0.36; 6.5 | 72 | 2.8; 105 | 194 |

So a prompt anchored answer is nearer the truth than an exact one that is 50 ms late. But an old answer's tag says how old it is, and an anchored one is wrong with no flag.
A strategy's requirement would also no longer be the rule book's formula at the live mark.

## What failed

- Certificates leave 8% of the accounts to value in a calm epoch, and 24% in a crash. A leg that is pulled costs 10 to 13 ns, against 2.5 pushed, and answers alone pull 1.6 million in an epoch.
  A bound must also allow for a short straddle's charge, which jumps when its greater leg changes.
- Valuing every account waits for look-ups, and not for arithmetic. The Vector API saved the hybrid 13 to 22%. A dense matrix of the large accounts took 1.7 to 2.5 ms, and flat lists 1.1.
- Dividing by family saves 22% of the CPU, and makes the slowest thread 57% slower.
- Anchoring with no rest gains little. Some cheap option is always outside its band, so about 380,000 legs were worked out in every epoch.

## How real the book is

This is judgement, and not measurement. The book is harder than a broker's in its crash of 11% in half a second, its rate of fills, and its many small accounts near a call.
It is easier in its chains of eight series, its volatility that never moves, and its single currency.
