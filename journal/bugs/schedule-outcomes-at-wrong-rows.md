# A refused schedule was reported at the wrong row

- **Found by:** A tester who checked clients' records against the promises (a model).
- **How it showed:** Four rows of three schedules got three outcomes, and the error named row 2 for row 3.
- **Cause:** The reply had an outcome for each schedule, where every other call has one for each row.
- **Fix:** Each row gets its schedule's outcome, and the error names that schedule's first row.
- **Test:** `MarginFilesTest.eachRowHasTheOutcomeOfItsSchedule`, which failed without the fix.
- **Cost:** A caller that paired outcomes with schedules must pair them with rows.
