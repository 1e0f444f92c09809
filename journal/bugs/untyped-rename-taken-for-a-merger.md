# A rename with no type was taken for a merger

- **Found by:** A model that worked on the fixes for joins.
- **How it showed:** Both names were defined well before the old one split. A backdated opening under the new name then missed that split: 100 shares for 200, with no flag.
- **Cause:** The shard guessed the type from when the names were defined. A merger at a ratio has exactly the same inputs.
- **Fix:** A row that joins a stock that has split to another defined stock is refused until it states its `type`, and flags the old stock's holders meanwhile.
- **Test:** `JoinsTest.aRenameWithNoTypeOntoAnOlderNameFlagsTheHoldersUntilItStatesOne`. It replaces an expected failure that needed the row to be saved. The tests that sent a merger at a ratio with no type now state it, as the manual asks, and so do the weeks of `AnyOrderTest`.
- **Cost:** Every merger at a ratio needs its `type`.
