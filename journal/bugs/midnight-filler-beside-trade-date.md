# A time column of 00:00:00 beside a date was taken for true midnight

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** A time that was joined to its date skipped the rule for idle midnights.
- **Fix.** Both forms go through one method.
- **Test.** `UnclearFilesTest.aTradesTimeGoesByItsCellsAndNotByTheirColumns`
