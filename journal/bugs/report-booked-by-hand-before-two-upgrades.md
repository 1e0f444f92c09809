# A report that was booked by hand under 0.4.0 was booked again after two upgrades

- **Found by:** A reader of the known issues (a model).
- **How it showed:** The account held 20 shares for 10 with no flag, if 0.5.0 had run the folder in between.
- **Cause:** That release opened an old folder without asking for the day's statement, and recorded no time for a shard that had kept no execution.
- **Fix:** The instruments still show when version 5 began. A new execution from before then flags its account `booked_twice`.
- **Test:** `UpgradeFromVersion4Test.aResentReportThatWasBookedByHandIsFlaggedIfVersion5RanInBetween`, which was expected to fail.
- **Cost:** One comparison for each execution.
