# An acknowledgement's token kept an old position for another shard

- **Found by:** A tester of the clients (a model).
- **How it showed:** A read with it missed shares that were saved before the call began.
- **Cause:** The old position from `after` took the place of the zero that makes a read check with the leader.
- **Fix:** `AckTokens` asks that shard. If it does not answer in 250 ms the old position stays, [with a mark](ack-token-misses-stalled-shard.md). See [the design](../one-envelope.md).
- **Test:** `EnvelopeTest.doubtsAreAddedUpBeforeTheLimitAndSayWhichShardTheyLack`.
- **Cost:** With `after` and several shards, a reply waits for the other shard's check with its leader, at most 250 ms.
