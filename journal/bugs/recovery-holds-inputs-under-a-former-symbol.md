# A recovered shard never applied inputs under a lost stock's former symbol

This bug is open.

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Two stocks were defined after the backup, got a dividend and a price by hand, and were renamed. After the runbook's resend and a dismissal, equity was 66,000 for 50,000, with no flag.
- **Cause:** By the tester's reading, the latest instruments define only the new symbol, and `LostNames` holds the rename and the inputs under the old one for good.
- **Test:** `RecoveredNamesTest.aPriceUnderItsFormerSymbolComesBackFromItsLatestRow` is expected to fail. No fix was tried.
