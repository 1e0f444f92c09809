# A spread whose legs stated a quantity of 0 booked nothing

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A summary of 100 spreads had LegQty 0 beside each ratio. It was confirmed, and the account held nothing, with no flag.
- **Cause:** `Legs` took a zero for a stated quantity, and only an outright fill was checked for being positive.
- **Fix:** A zero counts as absent, as in other fields. A leg that then has no quantity rejects the summary.
- **Test:** `StatedFieldsTest.aLegsQuantityOfZeroGivesWayToItsRatio`.
- **Cost:** None.
