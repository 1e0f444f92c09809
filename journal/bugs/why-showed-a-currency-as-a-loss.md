# `why` showed a purchase of a currency as a loss

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** A currency that was bought at its mark lost its whole cost, and `other` gained as much.
- **Cause:** The dollars paid counted as the fill's, and the currency received did not.
- **Fix:** Both count, at the closing rate.
- **Test:** `ActionsAuditTest.aCurrencyThatIsBoughtCountsAgainstItsCost`.
- **Cost:** None.
