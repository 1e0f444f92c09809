# Closes after a late split flagged its options

- **Found by:** A tester of the back office (a model).
- **How it showed:** The evening's run loaded the morning's split, and then closes under the new symbols. The holders were flagged `late_split` until the next day.
- **Cause:** Every price from between the split and its arrival was doubted, although only a feed's can have gone astray.
- **Fix:** A price that comes as a record is not doubted, and ends that doubt. See [the design](../names-and-joins.md).
- **Test:** `OsiNamesTest.aCloseUnderAnOptionsNewSymbolFlagsNobodyAfterALateSplit`.
- **Cost:** None.
