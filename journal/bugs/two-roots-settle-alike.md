# An index's options under two roots were both taken for the afternoon's

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** With no `settles`, a long DJX option covered a short DJXW option of its day, although it ends in the morning.
- **Cause:** Only three roots are known to settle in the morning, and the check on new options began only once one had said so.
- **Fix:** Two roots on one index and day are refused unless one settles in the morning, or both state their time.
- **Test:** `UnclearTermsTest.twoRootsOfOneDayOnAnIndexSayWhenTheySettle`.
- **Cost:** Such files need the column.
- **Names with no roots:** The rule now covers two calls or two puts of a third Friday whose names begin with different words or with none, or whose strikes are the same. It also covers a morning's option that comes after one which said nothing.
  `soDoOptionsWhoseNamesHaveNoRoots` and `namesShowWhetherAnIndexsOptionsAreOfOneSeries` show that.
- **Left:** Names that begin alike, with different strikes, are just what one series sends, as in the Java client's own example. To refuse those would stop every such file. `soDoSerialNumbersAfterOneWord` is expected to fail.
