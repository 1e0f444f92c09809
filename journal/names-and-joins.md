# Names with their times, and whole joins

Testers (models) found about twenty bugs with two causes. A name was read as it is now, although a merged stock's name leads to its buyer and a ticker can be reused.
And a rename or alias onto a defined name moved the holdings, and dropped the rest. Version 7 has one rule for each.

## A name never reaches another company

`DatedNames` sees every firm-wide input before the deciding shard applies it. Its default case refuses a merged stock's name, so a new kind of input is safe without a check of its own.
Splits and dividends are the exception, because a repeat must be recognised first, or a merger's file that is loaded again would raise a dispute.

A quantity under the target's name that is dated after a merger at a ratio can be in either stock's shares. It waits in suspense, or holds a statement's breaks back.

| Option | Result |
|---|---|
| Convert such a quantity by the ratio | Rejected. That is right for a custodian, and wrong for a sender that has only kept the old name |
| Refuse the statement | Rejected. One line would stop every account's reconciliation |
| Make the target's name undefined after the merger | Rejected. Stored fills, splits and options find the buyer through that name |
| Take every fill in a buyer off the fast path | Rejected for one comparison a fill, and one bit test if the fill uses an alias |
| Resolve OSI symbols in the shard | Not done. FIX, files and HTTP all check a row against its contract before they send it. They now ask at the time that the shard will give the row |
| Make an early OSI symbol an alias when its option is defined | Rejected. Only the shards with such a trade know the symbol, and a name must mean the same in all. `EarlySymbols` renames the waiting inputs instead |
| Keep a TradeID under the instrument's id | Rejected. A join changes the id, and stored keys would not match on the day of an upgrade. Each other name costs one more probe instead |

## A join passes everything on, or flags

`Joins` moves the absorbed name's dividends, latest price, schedule rows and disputes to the survivor. It books that name's kept fills again through the survivor's actions.
An account is flagged instead if a statement has come since, if it opened under that name, or if the shard no longer keeps all of the name's fills.
So on a busy day, a late rename of a stock that has ever paid a dividend flags those who traded under the new name. Narrowing that needs each instrument's earliest trade time, which is work for every fill.

A split or an override can't move. Its name then survives, and the old name's span is stored as a rename, so that it stays the stock's own.

| Option | Result |
|---|---|
| Flag a join for actions since the new name was defined | Rejected. It misses trades that are dated before that definition |
| Take back the absorbed name's dividends, and pay them again after the join | Rejected by reading. An account with a statement in between would be paid twice |
| Make each part of the state declare what a join does to it | Not done. A new part that is kept by instrument must still be added to `Joins` by hand |
| Accept a split under the old name of every rename | Failed. `AnyOrderTest`, at seed -97, showed a merger that had passed for a reused ticker, and that only this refusal had flagged. It stays for rows with no type |
| Keep both the sent and the booked name of a trade that `EarlySymbols` releases | Failed. The store drops the second unless a correction has come, and a bust then broke an invariant |

Which stock survives must be the same in every shard. During an upgrade, a shard therefore follows the version under which the row was decided.

## Still open

- A renamed contract is never forgotten, and a flat lot is kept. No fix was tried. By reading, the price desk learns of a reused id only from its first name, also across a snapshot, so a forgotten
  alias would go on redirecting ticks. Flat lots are how a late action finds the accounts that once held an instrument.
