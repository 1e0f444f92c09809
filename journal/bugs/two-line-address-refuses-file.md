# An address of two lines with one comma refused a file of accounts

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** I counted only the columns that are read.
- **Fix.** A hidden row must have the separators to reach the last of them, and the cell itself.
- **Test.** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`
