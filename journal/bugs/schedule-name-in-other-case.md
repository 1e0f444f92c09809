# A row under Retail was lost to RETAIL

- **Found by:** A tester of back-office files (a model).
- **How it showed:** The file made a second schedule, and replaced the first without that row. An account needed 35,000 for 100,000.
- **Cause:** Any new name was accepted.
- **Fix:** `ScheduleNames` refuses a file or request with two spellings of one name, whole. From version 7 the ledger also refuses a new spelling of a stored name. Case, width, separators and a closing stop count as spelling.
- **Test:** `ScheduleFilesTest.whatCannotBeUsedIsRefused` and `SchedulesTest.aNewNameMustDifferByMoreThanItsSpelling`.
- **Cost:** Two such schedules from version 6 must be loaded from separate files.
- **Rejected:** Comparing only letters and digits would refuse `A` beside `A-`, and `T1.5` beside `T15`.
