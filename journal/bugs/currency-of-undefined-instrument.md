# A price's currency was dropped if its instrument was not defined yet

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** A fill with the currency JPY waited in suspense, and was booked in whatever currency its instrument then got.
- **Cause:** A currency in the price's cell was checked for this, and one in a column was not.
- **Fix:** Both refuse the file.
- **Test:** `BrokerExportsTest`, the row with `instrument=LATER`.
- **In USD:** Such a row still waits, since nearly every export has that column and one new symbol would hold up a day's fills. At first nothing compared it with the definition. Now `load` sends the currency ahead,
  as a drop copy does, and the account is flagged `changed_terms` unless the definition agrees. The test is `BrokerExportsTest.dollarsForAnUndefinedInstrumentAreLeftToItsShardToCompare`.
