# An old file brought back its rate after a split

- **Found by:** a tester of the day's fixes (a model).
- **How it showed:** A rate was doubled, the stock split, and the old `instruments` file was loaded. The requirement halved, with no flag.
- **Cause:** A replaced term is remembered with the opening price of its time. The row was looked up with the price that the split had converted.
- **Fix:** It is also looked up with the price that it states, and with the opening price between any two splits.
- **Test:** `UnclearTermsTest.anOldFileDoesNotBringBackItsRatesAcrossSplits`.
- **Since:** The stated price of an instrument that has split is remembered, so a new day's row is told from an old one. The test is now `OldTermsTest.anOldFileIsFlaggedAcrossSplits`.
