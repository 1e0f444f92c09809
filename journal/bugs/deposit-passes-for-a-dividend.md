# A deposit of nearly a dividend passed for it

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** Equity was 499,500 for 509,500.
- **Cause:** A break of under a tenth of an unpaid dividend was booked.
- **Fix:** The limit is a hundredth. That narrows the bug, and `faults/options/deposit_of_nearly_a_dividend.py` shows what is left.
- **Test:** `StatementApiTest.aDividendThatTheStatementLacksStaysOwedUntilItIsPaid`.
- **What failed:** Holding back any break. A tester of the fixes (a model) showed that an account with daily interest then never had a statement booked.
  Booking a small break and flagging the dividend would close it, and was not built.
