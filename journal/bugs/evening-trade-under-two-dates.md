# An evening's trade under its other date was booked twice, or could not be amended

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A file gave the corrected trade under the next date: 180 shares for 90. A capture under that date had its commission refused, and its bust waited for ever.
- **Cause:** The other date was compared only with the first figures, and a repeat left nothing under it.
- **Fix:** The same ExecID, account, side and time under a neighbouring date is one identity: a repeat is kept as an alias, and other figures conflict.
- **Test:** `BookerTest.anEveningsTradeIsTheSameUnderItsOtherDateForAllThatFollows`.
