# A file's true total of dividends in pence was refused

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** I converted the amounts that the total adds up.
- **Fix.** The total is of the figures as written.
- **Test.** `UnclearFilesTest.aDividendsTotalIsOfItsFiguresAsWritten`
