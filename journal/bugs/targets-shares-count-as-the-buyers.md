# A merged stock's shares counted as its buyer's

- **Found by:** A tester of the back office (a model).
- **How it showed:** After a merger at 1 for 2, a statement still listed 1,000 of the target. It was read as 1,000 of the buyer, and equity doubled.
- **Cause:** The target's name meant the buyer, share for share.
- **Fix:** Such a fill or opening waits in suspense, and such a statement is held back. One that came before the merger's row is flagged. See [the design](../names-and-joins.md).
- **Test:** `DatedNamesTest.aQuantityUnderTheTargetsNameFromAfterItsMergerWaits`, `NamesInFilesIT`.
- **Cost:** One comparison for each fill. The account is flagged until the custodian states the new shares.
