# An archive with segments but no later snapshot answered from a lost history

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** After a recovery from an early backup, the cluster said 1,000,000.00 at a position, and `recompute ARCHIVE` said 6,000,000.00.
- **Cause.** On opening the archive, a node began a new run only if the last had a snapshot later than its own first. Segments were compared only at the next copy.
- **Fix.** Opening uses the same test as copying and reading: whether the folder continues the run.
- **Test.** `HistoryTest.aRestoredFolderBeginsARunThoughTheLastHasNoSnapshotYet`.
- **Cost.** None.
