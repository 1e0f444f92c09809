# A shard that could not reach shard 1 stayed fresh for good

- **Found by:** A reader of the assumptions (a model).
- **How it showed:** By reading. Shard 1 can apply a split or a rate that it can't carry, and the other shard's answers lacked it with no flag. The input is not acknowledged.
- **Cause:** `LagWatch` took a silent shard to have accepted nothing new.
- **Fix:** A node that has heard from no node of shard 1 for 10 s marks every answer `shard_behind`. It still takes fills and tokens.
- **What is left:** The first 10 s, and a partition in which the only node of shard 1 that answers is itself behind. A shard 1 with no leader accepts nothing, and looks the same from outside.
- **Test:** `FirmOrderTest.aShardThatCannotReachTheDecidingShardForLongIsStaleButHonoursTokens`.
- **Cost:** The loss of all three nodes of shard 1 now makes every shard's answers stale.
  `LagWatchTest` has a test that is expected to fail for this cost, and one for each case that is left.
