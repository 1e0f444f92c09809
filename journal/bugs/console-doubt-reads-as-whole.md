# The console showed a frozen shard's sums as whole

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** With one node of a shard left, doubts, stresses and exposures had no mark, and a live feed was called dead.
- **Cause:** The page knew only of silent shards.
- **Fix:** It reads `partial_shards`, and takes feeds' ages only from nodes that serve.
- **Test:** `ConsoleMarksTest.aShardThatIsOutOfTouchOrSilentMakesEveryQuestionPartial`.
- **Cost:** Nothing that was measured.
