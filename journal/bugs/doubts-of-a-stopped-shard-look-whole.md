# The doubts of a stopped shard looked whole

- **Found by:** A tester of the clients (a model).
- **How it showed:** With one node of a shard left, a sum was a quarter of the truth, and a limit cut off the only sign.
- **Cause:** Being out of touch was one more row.
- **Fix:** It is in the envelope, as `partial_shards`, and the command prints PARTIAL. Such a node no longer calls feeds late. See [the design](../one-envelope.md).
- **Test:** `EnvelopeTest.doubtsAreAddedUpBeforeTheLimitAndSayWhichShardTheyLack`.
- **What failed:** Sorting that row first made it push the largest doubt out of a short list.
- **Cost:** Nothing that was measured.
