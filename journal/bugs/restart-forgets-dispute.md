# A restart ended a dispute

- **Found by** the project's own records.
- **How it showed.** A replica that had diverged answered again after a restart, until the next snapshot, which could be hours away.
- **Cause.** Hashes were kept only in memory, and a report withdrew the last.
- **Fix.** A node reports the hash of the snapshot that it starts from, and peers send theirs as soon as they meet it. Checkpoints also come by time. See [the design](../disputes.md).
- **Test.** `DisputeTest.aRestartDoesNotEndADispute`.
- **Cost.** None.
