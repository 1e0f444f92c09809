# A backup left out a new shard's only copy

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** after a recovery from a backup taken between a fork and its fetch, the new shard never started.
- **Cause:** `fork/` was not copied.
- **Fix:** it is copied and checked.
- **Test:** `BackupTest.theForksFilesAreCopied`.
- **Cost:** such a backup has the fill index twice.
