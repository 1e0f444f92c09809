# A price dated 25 days ahead became the mark

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** I let any date alone be cut back to now.
- **Fix.** Only a date up to a day ahead is, or four for a trade. A later one is a bad row.
- **Test.** `UnclearFilesTest.aTradesTimeGoesByItsCellsAndNotByTheirColumns`
