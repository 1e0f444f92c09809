# A damaged snapshot stopped the leader when a peer asked for it

- **Found by** a tester of the core and the record (a model).
- **How it showed.** One bit of the newest snapshot went bad. When a site returned, the leader exited, and the other two could not elect.
- **Cause.** Serving a damaged file threw.
- **Fix.** The leader discards it, and marks a checkpoint to have another.
- **Test.** `StepAsideTest.aLeaderWhoseSnapshotIsDamagedWritesAnotherForThePeerThatNeedsIt`.
- **Cost.** None.
