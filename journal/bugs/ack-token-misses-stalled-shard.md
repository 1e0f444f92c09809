# An acknowledgement's token did not cover other callers' fills in a stalled shard

- **Found by:** A reader of the [earlier fix](ack-token-drops-after.md) (a model).
- **How it showed:** The token kept its old position there, so the next read could be answered from before those fills.
- **Cause:** A token could say only a position, and that shard had given none.
- **Fix:** The position is kept with a mark, which a merge keeps too. A read with it checks with the leader, and its reply has no mark.
- **Test:** `EnvelopeTest.doubtsAreAddedUpBeforeTheLimitAndSayWhichShardTheyLack`, and `CallOrderTest.aTokenWithAnUnconfirmedShardCostsOneCheckWithItsLeader`.
- **Cost:** A read of that shard with such a token fails with 503 while its leader is out of reach, even with `stale=ok`.
