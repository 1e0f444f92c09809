# An export gave a price 1,218 ms old as fresh

- **Found by:** A tester of the clients (a model).
- **How it showed:** Another shard paused during the export.
- **Cause:** One of two ways of joining shards did not age the early parts.
- **Fix:** There is now one way. See [the design](../one-envelope.md).
- **Test:** `CallOrderTest.anExportsEarlyPartAgesWhileAnotherShardIsAwaited`.
- **Cost:** Nothing that was measured.
