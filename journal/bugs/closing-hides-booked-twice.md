# Closing a source hid a number that two shards had saved

- **Found by** a tester of these fixes (a model).
- **Showed as:** neither account was flagged if the source was closed within 100 ms.
- **Cause:** a closed source's numbers were passed over in the [exchange](../number-exchange.md).
- **Fix:** they are looked for in the shard's own log, like any that is taken.
- **Test:** `NumberExchangeTest.closingTheSourceMeanwhileHidesNothing`.
- **Cost:** none.
