# A backup's index had fills that its journal lacked

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** after the recovery all three nodes deleted originals from before the backup, so repeats could not be compared and a bust was refused.
- **Cause:** the index was copied after the journal, and a node dropped a whole file whose tail was of another history.
- **Fix:** the journal is copied last. For older backups, such a file is cut by renaming it, and keeps the originals before the cut.
- **Test:** `LocalIndexTest.aFutureThatTheShardHasLostGivesWayToTheNewOne`, which expected the loss before.
- **Tried and dropped:** writing the file again without its tail. Its rows have no ordinals, so the tail can't be told apart.
- **Cost:** none.
