# A time in FIX's form ignored the row's column of zones

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** My parser gave it UTC before the row was looked at.
- **Fix.** UTC is the last resort again.
- **Test.** `UnclearFilesTest.aTradesTimeGoesByItsCellsAndNotByTheirColumns`
