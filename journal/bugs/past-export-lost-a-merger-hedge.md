# An export of the past lost a merger's hedge

- **Found by:** A tester of the fixes to queries (a model).
- **How it showed:** An account was long 1,000 of a target and short 1,000 of its buyer. After a merger at one for one, an export of an earlier cut-off had neither row, and no flag.
- **Cause:** Only accounts with a lot in the buyer were flagged `inexact_past`.
- **Fix:** So is each account that has held the target.
- **Test:** `StatementsTest.soIsAHedgeThatALaterMergerHasNettedAway`.
- **Cost:** The rows are still wrong: `aLaterMergerLeavesPastPositionsAsTheyWere` is expected to fail. The right ones need a replay from before the merger, which would slow that day's `reconcile`.
- **Later:** [A replay](../bugs-of-0.6/upgrades.md#the-past-before-a-merger) now gives the right rows.
