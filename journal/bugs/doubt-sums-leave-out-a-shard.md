# A doubt's sums left out a shard

- **Found by:** A tester of the clients (a model).
- **How it showed:** A suspect mark had one holder and nobody short, for two and one.
- **Cause:** Each shard cut its list before the copies were added up.
- **Fix:** Shards always send shared doubts, and the limit applies to the merged list. See [the design](../one-envelope.md).
- **Test:** `EnvelopeTest.doubtsAreAddedUpBeforeTheLimitAndSayWhichShardTheyLack`.
- **Cost:** A shard with many doubts on instruments sends them all.
