# A deposit of nearly a dividend passed for it

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** Equity was 499,500 for 509,500.
- **Cause:** A break of under a tenth of an unpaid dividend was booked.
- **Fix:** Any break is held back while a dividend is unpaid, but for a cent of rounding for each.
- **Test:** `StatementApiTest.aDividendThatTheStatementLacksStaysOwedUntilItIsPaid`.
- **Cost:** Small fees must be loaded as cash while an account has an unpaid dividend.
