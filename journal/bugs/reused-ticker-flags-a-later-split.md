# A reused ticker was flagged for its former owner's later split

- **Found by:** A tester of the fixes for names (a model).
- **How it showed:** The holders of both stocks said `late_split`, although the split came under the new symbol.
- **Cause:** A split did not keep the name that it came under.
- **Fix:** Each name keeps the time of its latest split. A split of version 6 counts under every name of its stock.
- **Test:** `DatedNamesTest.aSplitUnderAStocksNewSymbolIsNotDoubtedWhenItsOldTickerIsReused`.
- **Cost:** One stored time for each such name.
