# A healthy shard went back to old terms while shard 1 was recovered

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** As the lost files were loaded again in order, accounts of shard 2 went from 40,000 short to sound, with no flag.
- **Cause:** Only shard 1 compared times, and it had lost the later statement.
- **Fix:** Every shard keeps the times of what is carried to it. After a recovery of shard 1, it keeps a later term, vector, override or schedule from before that recovery. It compares at no other time, since shards' times from an upgrade differ. See [the design](../values-in-time.md).
- **Test:** `ValuesInAnyOrderTest.aRecoveredShardsOldFilesDoNotUndoWhatAnotherStillHas`.
- **Cost:** Shards differ until the later file has been loaded again. An old edit that is resent with no time still counts as new.
