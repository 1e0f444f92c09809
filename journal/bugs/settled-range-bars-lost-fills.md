# A late settled range barred the fills that a recovery had lost

- **Found by** a tester of these fixes (a model).
- **Showed as:** all 100 resent fills were conflicts for good.
- **Cause:** the client's range from before the loss reached the recovered shard.
- **Fix:** a shard refuses settled ranges while its recovery is open.
- **Test:** `NumberExchangeTest.aRangeThatWasSettledBeforeALossBarsNoLostFill`.
- **Cost:** none, as the shards exchange their numbers anyway.
