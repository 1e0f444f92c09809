# A node without its FIX file took a reset for a clean one

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** After a quick restart no loss was counted.
- **Cause:** A missing file stood for a Logout, and the shard trusted a node with a live lease.
- **Fix:** The node reads how its last connection ended from the journal. See [the design](../session-progress.md).
- **Test:** `FailoverTest.aResetIsALossAlsoAtANodeThatHasLostItsFile`.
- **Cost:** That of the design.
