# A Logout that was sent again ended a later connection's gap

- **Found by:** a second tester of the clients and connectors (a model).
- **How it showed:** A drop copy that had died flagged nobody.
- **Cause:** Reports were retried out of order, and named no connection.
- **Fix:** Each shard's line sends them in order, and a Logout closes only its own connection. See [the design](../session-progress.md).
- **Test:** `SessionsTest.anOldConnectionsReportsNeitherEndAGapNorOpenOne`.
- **Cost:** Nothing.
