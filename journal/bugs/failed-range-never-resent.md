# A shard that was down never heard of the numbers saved meanwhile

- **Found by** a tester of the clients (a model).
- **Showed as:** a number was saved again there 7 s after it was back.
- **Cause:** the client dropped a range that failed.
- **Fix:** The shards now [exchange their numbers](../number-exchange.md).
- **Test:** `NumberExchangeTest.aShardThatWasDownGetsAllThatWasSavedMeanwhile`.
- **Cost:** see there.
