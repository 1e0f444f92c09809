# A first section whose header was half descriptions was still taken for a title

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** My rule wanted most of its cells to be known names.
- **Fix.** A row that names as many columns as are required is a header too.
- **Test.** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`
