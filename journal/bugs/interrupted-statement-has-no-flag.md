# An interrupted statement left no flag

- **Found by:** A tester who checked a record of requests (a model).
- **How it showed:** `reconcile --apply` was stopped after its cut-offs. A late split then passed over 20,000 accounts, each with a false shortfall and no flag.
- **Cause:** A cut-off raised no doubt, though from then on the account counts as having all that the statement has.
- **Fix:** The cut-off raises `half_loaded`, and the last adjustment ends it. Dismissing that once used to silence it for good, and no longer does. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.aStatementFlagsFromItsCutOffUntilItsLastAdjustment`.
- **Cost:** Every account is flagged while its statement is being booked, and one that agrees journals an empty adjustment.
