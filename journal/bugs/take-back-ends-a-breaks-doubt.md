# Taking back one dividend ended a cash break's doubt about all

- **Found by:** A tester of the fixes for money that is reported twice (a model).
- **How it showed:** The next statement ended the flag, although another dividend was unpaid.
- **Cause:** The doubt names the dividend that is paid last, and that can change. News of an earlier pay date did the same.
- **Fix:** Either event passes an open doubt on to the dividend that is now paid last.
- **Test:** The two cases of `MoneyReportedTwiceTest` that begin `aCashBreaksDoubtOutlasts`.
- **Cost:** A look at each account for each such event that follows a statement.
