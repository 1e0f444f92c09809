# A stale read was refused after an acknowledgement

- **Found by:** A tester of the fixes to queries (a model).
- **How it showed:** With a read's token and an acknowledgement's, `?stale=ok` got 503 in a shard that had lost its majority, and the list of shortfalls left that shard out. Version 6 answered both.
- **Cause:** A marked shard with a position always needed the leader. That was rare until [every acknowledgement marked the other shards](second-token-weakened-an-acknowledgement.md).
- **Fix:** Such a read is answered, marked stale, by a node that has reached the position. Its reply's token keeps the mark.
- **Test:** `EnvelopeTest.doubtsAreAddedUpBeforeTheLimitAndSayWhichShardTheyLack`.
- **Cost:** A node of version 6 ignores the position, so its stale answer may be older than the token.
