# An export of the past was wrong after a merger or a bust

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** 1,000 TGT at a cut-off became 600 TGT and 400 BUY after a later sale and merger. A later bust added an unpaid dividend to past cash.
- **Cause:** A merger refiles the target's recent fills under the buyer, so they can't be undone in the right stock. The ledger marked that, and only `reconcile` read the mark. Undoing a bust restored its dividend's cash, but not the note that this was unpaid.
- **Fix:** The cash is now right. After a merger the rows can still be wrong, and the account has the reason `inexact_past`.
- **Test:** `StatementsTest.aLaterBustLeavesAnUnpaidDividendOutOfPastCash` and `aPastThatALaterMergerHidesIsFlagged`.
- **Cost:** Some right rows are flagged too: those of a target's holders who made no later trade, and those with a bust across an action.
- **Guessed wrong:** That the ledger's mark covered every merger. One with no ratio leaves no record in a lot, so the target's shares were shown as the buyer's with no mark. All who hold such a buyer are now flagged. Exact rows would need a replay from before the merger, which was not tried.
  The first fix of the cash left the unpaid dividend in what a bust adds to a statement, which would have held back one that has the bust.
