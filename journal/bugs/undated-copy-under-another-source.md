# A copy under another source was booked twice if its time or its date differed

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** A file's row with no time, or one cut to the minute, doubled a FIX fill with no flag.
- **Cause:** The two had to be within a second, and of one trade date.
- **Fix:** On one trade date the time is not compared. An evening's trade is also looked for under its other date, by its time.
- **Test:** `BookerTest.aCopyUnderAnotherSourceIsFlaggedThoughItsTimeOrItsDateDiffers`.
- **Cost:** Two venues that give one account the same ExecID, side, instrument, size and price on one day flag it, unless their times are known to differ.
- **The first fix** never compared times, so two venues that number from 1 flagged trades three hours apart. A second tester (a model) found that, and that a file with a correction's figures was doubled if it came first. Times now part two trades if both look stated and no zone explains the difference, and each correction compares again. `twoSourcesTradesAreTwoIfTheirOwnTimesSaySo` and `aTradeThatIsCorrectedToAnotherSourcesFiguresFlagsItsAccount` show them.
