# Telling a dropped symbol from a closed market

A publisher hears of ticks and not of their end, so it goes on naming a symbol that its vendor has dropped. Version 7 needed two silent
weekdays to doubt such a price. From version 8, a liquid instrument is doubted within an hour of trading.

## The rule

Only two ordinary things look like a dropped liquid symbol. A halt deserves the flag. A closed market is shown by the instrument's peers.
The ledger has no exchange calendar, so it learns both the hours and the peers.

- `TickingHours` keeps, for each of the last seven UTC days, the half hours in which an instrument ticked in every five-minute sample.
  Its usual hours are those that were busy in five sessions, or in all four of a week with a holiday. A day with only a few ticks counts as a
  session, so a thin stock with four days of news never has usual hours.
- `DroppedSymbols` counts a miss for each sample in those hours in which the instrument is silent and two thirds of its peers tick. Eleven misses raise `quiet_price`, and any tick ends it.
- Peers have the same feed and currency, were busy on the same days, and have the same opening and close to within two half hours.

## What was rejected

| Option | Why not |
|---|---|
| Count in the path of each mark | The wide book has 2.8 million marks a second. Reading the latest ticks costs nothing there |
| Sample every minute | It costs five times as much, and finds nothing sooner |
| Peers are all that are usually busy in that half hour | London and New York change their clocks on different days and have different holidays, so each would flag the other's stocks |
| Peers have exactly the same hours | It was built first. A symbol that was dropped half an hour before the close had shorter hours the next day, and so had no peers |
| Ignore the days of the week | Coins that trade at weekends would flag currencies that do not |
| A plain majority of peers | A smaller exchange with the same hours, currency and feed would be flagged on each of its own holidays. So more than five instruments that fail to open together count as a holiday |
| Include options and bonds | An option falls silent as it leaves the money, and bond markets close on days when stock exchanges are open |

## What remains

More than five symbols that vanish overnight, and an instrument with no peers, still wait for `MissedSessions`. An exchange with at most five liquid
instruments, which shares its hours, currency and feed with a larger one, is flagged on its own holidays. So is one that closes early alone.
Exchange calendars would end both.

## Cost

Nothing is added for a mark. The figures are the ledger thread's CPU time on the wide book, which has 1.2 million instruments, of which 312,000 are not options.
They are from `RepricingSpeed PEAK false` with `-Dwide=true -Duntidy=true -Dweek=true`, on a machine that was heavily loaded.

| | Cost |
|---|---|
| A sample, every five minutes, before any hours are known | 10 to 14 ms |
| The same, once all 312,000 have usual hours | 14 to 23 ms, or under 20 ns for each listed instrument |
| Memory | 96 bytes for each id in a page of 256 that has a ticking instrument: 30 MB there |

`DroppedSymbolsTest` plays five quiet weeks with two exchanges, three holidays, an early close and both changes of clocks, and drops symbols at various hours.

The epoch that begins a new date took 490 to 690 ms on that book, against 410 to 740 ms with the classes of 0.6.0. Nearly all of it is older work, which reviews every instrument.
