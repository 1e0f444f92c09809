# An override had no details while a shard was down

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** The console lacked them, and `actions --stale-ok` failed.
- **Cause:** Actions were asked of every shard or none.
- **Fix:** With stale-ok, `actions` and `suspense` answer for the other shards.
- **Test:** `ConsoleMarksTest.aShardThatIsOutOfTouchOrSilentMakesEveryQuestionPartial`.
- **Cost:** Nothing that was measured.
