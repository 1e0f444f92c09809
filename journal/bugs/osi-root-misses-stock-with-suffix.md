# An OSI root missed a stock whose name has a market's suffix

- **Found by:** A tester of the fixes to names and joins (a model), on real nodes.
- **How it showed:** With a stock named `AAPL US` or `AAPL.OQ`, every trade by OSI symbol waited in suspense. No release had this bug.
- **Cause:** The check that keeps the root `HEI` from `HEI.A` wanted the root to begin with the stock's whole name.
- **Fix:** A suffix of two or more letters is allowed on a stock in dollars. `IBM.N` looks like a class of shares, and needs its ticker as an alias.
- **Test:** `OsiNamesTest.aSymbolFindsOnlyTheContractThatItsRootImplies`.
- **Cost:** None.
