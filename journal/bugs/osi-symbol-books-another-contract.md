# An OSI symbol found another company's option

- **Found by:** A tester of the back office (a model).
- **How it showed:** A Citigroup call, with the root C, was booked in `C-KO-70`, a call on Coca-Cola.
- **Cause:** Any name that began with the root matched, and only an OSI name could count as adjusted.
- **Fix:** The root must suit the underlying, the size and the time of settlement. Requiring a multiplier of 100 failed an existing test, so 1 is standard too. See [the design](../names-and-joins.md).
- **Test:** `OsiNamesTest.aSymbolFindsOnlyTheContractThatItsRootImplies`.
- **Cost:** An option of another size, or on a stock whose names are all unlike its root, needs an alias.
