# A schedule's yen were taken for dollars

- **Found by:** A tester of back-office files (a model).
- **How it showed:** In a row for a stock in yen, `addon_above` of `$1000` was refused, and `JPY 100000` was read as 100,000 dollars.
- **Cause:** `QualifiedRow` held every sum to the currency of the row's instrument.
- **Fix:** A schedule's sums are held to USD.
- **Test:** `ScheduleFilesTest`.
- **Cost:** None.
