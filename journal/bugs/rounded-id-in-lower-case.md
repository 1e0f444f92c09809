# `1.23457e+15` passed as an id

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** I knew only the spelling of one spreadsheet.
- **Fix.** Either case counts, and after a decimal mark no plus is needed.
- **Test.** `UnclearFilesTest.anIdThatASpreadsheetRoundedIsRefused`
