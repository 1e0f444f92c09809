# An acknowledgement's token dropped a position of its own `after`

- **Found by:** A tester of the clients' fixes (a model).
- **How it showed:** A shard stalled during a call to another. A read with the reply's token and an older one then lacked the caller's own fill.
- **Cause:** The [fix for old positions](ack-token-keeps-old-shard.md) gave zero for a shard that did not answer, and zero loses to any position in a merge.
- **Fix:** The old position stays. A mark that asks for the leader and survives a merge would close both, and needs a new form of token.
- **Test:** `EnvelopeTest.doubtsAreAddedUpBeforeTheLimitAndSayWhichShardTheyLack`.
- **Cost:** While that shard stalls, the token again covers only the caller's own inputs there, and not other callers'.
