# A tick after a split changed exported cash

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** The cluster's own export had breaks of a fraction of a cent.
- **Cause:** Cash makes up for a converted mark's rounding until the next tick.
- **Fix:** Exports and comparisons leave that cash out.
- **Test:** `StatementApiTest.aTickAfterASplitChangesNoExportedCash`.
