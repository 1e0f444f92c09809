# A replica was never compared again

- **Found by** a tester of the core (a model).
- **How it showed.** After one extra snapshot and a restart, a node that lacked a deposit stayed ready and answered 1,000,000 for 1,500,000.
- **Cause.** Each replica counted the way to its next snapshot from its own last one.
- **Fix.** The leader marks [checkpoints](../disputes.md#where-states-are-compared) in the journal, by size and at least every five minutes.
- **Test.** `DisputeTest.aReplicaThatRestartsFromAnExtraSnapshotIsStillCompared`.
- **What failed.** The test first made its extra snapshot too near the usual ones to be told apart.
- **Cost.** An entry has a new format byte. A quiet shard writes a snapshot every five minutes.
