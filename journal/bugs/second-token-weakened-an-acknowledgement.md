# A second token weakened an acknowledgement's

- **Found by:** A tester of storage (a model).
- **How it showed:** With an acknowledgement's token and an older one, a cut-off site answered without another caller's saved fill.
- **Cause:** The first had position zero for a shard that its call did not reach. That asks for the leader, but loses to any position in a merge.
- **Fix:** Such a shard is always marked unconfirmed, which outlasts a merge.
- **Test:** `EnvelopeTest.doubtsAreAddedUpBeforeTheLimitAndSayWhichShardTheyLack`.
- **Cost:** With both tokens, the next read of that shard asks its leader.
