# A trade date written as New York's midnight in UTC became an exact time, and the buyer got the dividend

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** I looked for midnight only on the clock as written.
- **Fix.** Midnight in `--time-zone` counts too.
- **Test.** `UnclearFilesTest.aTradesTimeGoesByItsCellsAndNotByTheirColumns`
