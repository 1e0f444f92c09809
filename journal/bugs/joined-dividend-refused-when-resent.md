# A dividend that was saved under both names of a stock was refused when resent

- **Found by:** A tester of the fixes for names (a model).
- **How it showed:** Loading the same file again failed on that row.
- **Cause:** The join dropped the second copy with its identity.
- **Fix:** The copy is kept, and pays nothing.
- **Test:** `JoinsTest.aDividendThatWasSavedUnderBothNamesIsADuplicateAfterTheJoin`.
- **Cost:** One stored row for each copy.
