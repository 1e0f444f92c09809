# Hung syncs of the leader's fill index stopped every fill

- **Found by** a tester of the core (a model).
- **How it showed.** Once 24 segments waited for that disk, the leader applied nothing and kept its office.
- **Cause.** That of [the hung read](hung-read-stops-shard.md).
- **Fix.** The same rule, which does not ask why the ledger stands still.
- **Test.** `StepAsideTest.aLeaderWhoseLedgerHangsGivesWayAndSaysWhy`.
- **Cost.** None.
