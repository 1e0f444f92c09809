# A bust's time of day was put on its trade's date

- **Found by:** A tester of the back office (a model).
- **How it showed:** Friday's bust counted as Thursday's, so Thursday's statement booked the trade again.
- **Cause:** `RowTime` completed a time of day with `trade_date` in every kind of file.
- **Fix:** In busts and corrections, such a time counts as none. See [the design](../values-in-time.md).
- **Test:** `UnclearFilesTest.anAmendmentsTimeOfDayIsNotPutOnItsTradesDate`.
- **Cost:** Such a bust flags its account if a statement has its trade.
