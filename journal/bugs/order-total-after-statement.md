# An order's total was charged again after a statement

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** A commission of 500 was booked as a cash break, and then again from the order's total.
- **Cause:** The total was dated by its own report, and not by its fills.
- **Fix:** Its cash is dated at the start of its trade date, and booked as late cash. See [the design](../values-in-time.md).
- **Test:** `LateChargesAndBustsTest.anOrdersTotalMayBeInAnyStatementOfItsTradeDate`.
- **Cost:** After an opening or a cash break from within a trade date, that date's later totals flag the account.
