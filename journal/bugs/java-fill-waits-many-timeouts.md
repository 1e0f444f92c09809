# A Java thread's fill waited one timeout for each earlier bust

- **Found by:** A tester of the clients (a model). It was a regression from making inputs wait for a thread's earlier busts.
- **How it showed:** With shard 2 paused and a timeout of 3 s, a thread sent a bust and a new instrument, four times over. Its next fill, for shard 1, took 12 s.
- **Cause:** A held input's time began only when it was released.
- **Fix:** Once an input has failed as unavailable, those behind it that have waited a whole timeout, and would hold up others, fail unsent. Plain fills are still sent.
  The finder proposed a deadline for every held input. That would also fail the end of a long list that is making progress.
- **Test:** `HeldInputsTest`, which failed without the fix.
- **Cost:** Such a bust must be sent again even if its own shard is healthy. A fill can still wait for two timeouts.
  `HeldInputsTest.aBustForASilentShardAndAFirmWideInputHoldUpNoFillForAnother` is expected to fail for that.
