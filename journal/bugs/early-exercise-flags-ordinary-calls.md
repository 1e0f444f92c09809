# The sellers of ordinary calls were flagged for early exercise

- **Found by:** A tester of the ledger's fixes (a model).
- **How it showed:** At a rate of 4.5% and a yield of 1.5%, a call of six months needed 1,063.24, and by a tree 1,063.74. Its seller was flagged.
- **Cause:** The bound counted the yield that exercising gains, and not the interest that it gives up.
- **Fix:** The net earnings must matter too. See [the design](../formulas.md#early-exercise-is-flagged). Most flags on puts are still needless.
- **Test:** `ModelFitsTheMarkTest.aCallWhoseStrikeEarnsMoreThanItsStockYieldsIsNotFlagged`.
- **Cost:** One more value of the curve, for an option that the bound would flag.
