# Two nodes that were installed again from `init`'s folders lost saved fills

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** site C lagged, and the machines of A and B were lost. Both were installed again from the administrator's copy of the cluster's folder, with `data/NAME` as `init` had made it. The shard served 10 of 100 saved fills at once, with no mark, and a revoked token worked again. With empty folders it waited.
- **Cause:** only a missing folder counted as empty. One that had never been started passed for sound, as it must for a new cluster, so all three nodes could elect.
- **Fix:** a cluster's first election takes all three votes. So a node that starts with no term on its disk, and hears of a leader or an entry before it has voted, stands in for a lost disk. It records itself as damaged until it has caught up. Two such wait for an operator, whose attestation marks the shard `recovered`.
- **Test:** `RestartTest.twoDisksAsTheyWereFirstMadeWaitLikeEmptyOnes` and `oneSuchDiskIsDamagedUntilItHasCaughtUp` failed without it. The rule only takes votes away, and the Spin model already lets any disk be old, so the model is unchanged.
- **A wrong guess:** at first a disk counted as new only while it had no term, as a peer sends its term and its entries within a heartbeat. A second tester (a model) let one new node learn the term from the other, restarted it, and lost 90 fills again. That is still open, and `alsoIfOneLearnsTheTermFromTheOtherAndThenRestarts` is expected to fail. Commit 6cbc929d mended it, by noting in the term's record that the disk has not voted. It was undone, as two of the simulator's tests then failed, `FullLogTest` and one case of `FlowControlTest`, and there was no time to find why. Its one more write at the first election may only have shifted their timing.
- **A changed test:** `RecoveryTest.aBackupFromBeforeARecoveryWithNoEraIsSetAside` had used this very bug to stage a recovery by 0.4.0. It now attests two disks as intact, as 0.4.0's recovery did.
- **Cost:** none in a cluster that has been started with all its nodes.

## What is left

A shard that `reshard` made may begin with two nodes. Its nodes ask their peers before they fetch the parent's state, and count as empty if the shard has begun. But if the third node is down then, two new folders still pass for sound.
`FoundingTest.twoDisksThatHaveOnlyTheParentsStateDoNotElectOneThatLags` is expected to fail.

| Tried for such a shard | Result |
|---|---|
| The same rule | Seeds 43 and 215 of `SimulationTest` never healed: a late third node and one bad disk made two damaged |
| A new bit in the pre-vote, so that only two new disks together count as damaged | Seed 215 still never healed. A late node and one copy from before the first election are just such a pair, and only one disk is bad. The three nodes can't tell the two cases apart |
| Naming each node in the parent's journal before it first votes | Not tried |
