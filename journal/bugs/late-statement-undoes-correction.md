# A statement that was given up undid a later one

- **Found by:** a tester of the core (a model).
- **How it showed:** `reconcile/apply` timed out at a paused node. When that ran again, an account went from a corrected statement's 30 shares back to 20, with no flag.
- **Cause:** The gateway compared and booked without asking whether its caller still waited.
- **Fix:** It asks after each comparison. An adjustment names the position of its comparison, so a statement that the caller books afterwards voids it.
- **Test:** `StatementApiTest.aStatementWhoseCallerHasGoneBooksNothing`.
- **Then:** A later statement with no breaks sent no adjustment, and so voided nothing. A second tester (a model) showed that. Its cut-off now does, also when it is a repeat: `MayBeStatedTest.aStatementWithNoBreaksVoidsTheComparisonOfAnEarlierOne`.
- **Cost:** None. A stamp for each account was considered, and is not needed.
