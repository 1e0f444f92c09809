# A schedule's row for bonds became the row for every stock

- **Found by:** A tester of back-office files (a model).
- **How it showed:** `HOUSE,Bond,30%` under `schedule,Asset Class,long_rate` loaded. A million in bonds needed 20,000 for 300,000.
- **Cause:** Columns that qualify or describe an instrument counted as read or harmless, although the row named none.
- **Fix:** No qualifier applies to schedules. In a row with no instrument, only a remark is harmless.
- **Test:** `ScheduleFilesTest.whatCannotBeUsedIsRefused`.
- **Cost:** Such a file needs `--ignore-column` or `--column`.
