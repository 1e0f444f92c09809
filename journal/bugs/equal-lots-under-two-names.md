# Equal lots under a symbol and its alias counted once

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** A row's key had the name as written.
- **Fix.** It has the symbol. A small file of positions now fetches the whole catalogue.
- **Test.** `UnclearFilesTest.lotsUnderTwoNamesOfOneStockAreStillLots`
