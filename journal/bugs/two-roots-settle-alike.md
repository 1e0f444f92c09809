# An index's options under two roots were both taken for the afternoon's

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** With no `settles`, a long DJX option covered a short DJXW option of its day, although it ends in the morning.
- **Cause:** Only three roots are known to settle in the morning, and the check on new options began only once one had said so.
- **Fix:** Two roots on one index and day are refused unless one settles in the morning, or both state their time.
- **Test:** `UnclearTermsTest.twoRootsOfOneDayOnAnIndexSayWhenTheySettle`.
- **Cost:** Such files need the column.
- **Left:** Names with no roots look just like two strikes of one series, which is every day's file. `soDoOptionsWhoseNamesHaveNoRoots` is expected to fail.
