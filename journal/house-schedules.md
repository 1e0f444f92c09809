# House schedules

## The problem

A client's agreement sets its rates, and an account had only one multiplier. The engine is fast because all accounts share one row for each instrument, and schedules break that.

## The rule

Replacing the rates is not enough to keep the house figure above the regulatory one. Ten points at a wider spacing can miss a butterfly's worst point, and a higher option rate can change which leg of
a straddle counts. So each netting set is charged both ways, and pays the increase. That also keeps charges additive, on which what-ifs depend.

A class in a group is surcharged as if it were alone. Otherwise each fill would have had to value its whole group twice.

Concentration goes by value, and not by a number of shares. One threshold then suits a whole label, and a split needs no conversion.

## Options for the engine

The first three were judged on paper.

| Option | Verdict |
|---|---|
| A sheet for each schedule | Fifty sheets to write in each round |
| A second book in each worker, with a copy of each instrument for each schedule | A fill in a new instrument would need a round before its answer |
| More rows in the shared sheet, under ids of their own | Ids would have to be added between rounds, and pairing breaks ties by id |
| An object for each surcharge, beside the nets | Built first. Each net cost several cache misses |
| A record for each surcharge, in streams by tile | Chosen |

`EngineBench -Dschedules=true` at scale 1, with four workers on a busy machine. Each of the fifty schedules raises every stock of its accounts, and the largest account has the widest one.
These are single runs, in milliseconds of CPU for an epoch. Both designs gave the same hash of all answers.

| | Round | Sweep | Fills and answers |
|---|---|---|---|
| No schedules | 38 to 39 | 1.0 | 8.1 to 8.7 |
| Objects | 137 | 4.6 | 13.8 |
| Records by tile, under a profiler | 87 | 4.3 | 14.6 |
| The same, with minimum equity kept in the totals so that such accounts stay plain | 80 | 1.2 | 13.7 |

A fifth of the accounts still doubles the round. About a third of the addition is pricing options at the wider moves, which each worker does for itself. The records are also valued
after the tiles have left the cache, and by their owner alone. Sweeping them inside each tile's task would be the next step.

## What went wrong on the way

- A net had no surcharge while its schedule was below the regulatory rate, and got none when that rate fell. The property test found it. No record now depends on a regulatory rate.
- A change of leverage could take a stock's loan value away in the same manner. It now takes the positions out of their nets.
- A spreadsheet's `Total` row became a schedule of that name.

## What remains

A stress values an account with a schedule by the reference calculation, which is far slower than for other accounts.

Three real nodes at scale 0.1 shared four cores of a busy host, at 4,000 fills and 15,000 ticks a second. In one run each, with schedules and without, an epoch took 7.7 and 3.6 ms of CPU.
At the leader's site the median fill took 46 and 24 ms, and the median tick 88 and 47 ms. At about four times those rates, two of three runs with schedules had a long gap (2.7 and 4 s), and neither of two without did.
