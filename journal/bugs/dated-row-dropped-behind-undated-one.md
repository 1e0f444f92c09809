# A dated row was dropped as the copy of an undated one

- **Found by:** A tester who checked recorded requests (a model).
- **How it showed:** A deposit of 100,000 EUR reused the number of an equal opening balance. It was a plain `duplicate`, and equity was 110,000 for 220,000.
- **Cause:** `StatedTime` let any time agree with an opening balance, and any earlier time with an undated fill.
- **Fix:** A time never agrees with none, so the account says `unchecked_repeat`. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aDatedFillIsNoCopyOfAnUndatedOne` and `onlyAnOpeningBalanceRepeatsAnOpeningBalance`.
- **Cost:** A sender that first omits a fill's time and then resends it with one must dismiss a flag.
