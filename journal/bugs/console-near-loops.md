# Near never loaded while a shard was out of touch

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** It said for ever that many accounts were crossing.
- **Cause:** It took its offset from the stream, less that shard's accounts, which the node still listed.
- **Fix:** It asks the node for the count.
- **Test:** `ConsoleMarksTest.aShardThatIsOutOfTouchOrSilentMakesEveryQuestionPartial`.
- **Cost:** One more light query for each reading.
