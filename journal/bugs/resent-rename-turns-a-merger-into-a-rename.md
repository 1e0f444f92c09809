# A rename that was sent again turned a later merger into a rename

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Under version 6 a stock was renamed, and later bought. After the upgrade the rename was sent again. The target's prices then marked its buyer, and a sound holder was 70,000 short with no flag.
- **Cause:** [The fix for old renames](upgrade-takes-a-rename-for-a-merger.md) took the type of a join from any row that began with a name of the absorbed stock.
- **Fix:** A row whose new symbol was that stock's own too did not make the join, and says nothing of it.
- **Test:** `JoinedHistoryTest.aTargetsEarlierRenameSaysNothingOfItsMerger`, which failed without the fix.
- **Cost:** None.
