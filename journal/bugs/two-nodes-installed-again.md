# Two nodes that were installed again from `init`'s folders lost saved fills

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** site C lagged, and the machines of A and B were lost. Both were installed again from the administrator's copy of the cluster's folder, with `data/NAME` as `init` had made it. The shard served 10 of 100 saved fills at once, with no mark, and a revoked token worked again. With empty folders it waited.
- **Cause:** only a missing folder counted as empty. One that had never been started passed for sound, as it must for a new cluster, so all three nodes could elect.
- **Fix:** a cluster's first election takes all three votes. So a node that starts with no term on its disk, and hears of a leader or an entry before it has voted, stands in for a lost disk. It records itself as damaged until it has caught up. Two such wait for an operator, whose attestation marks the shard `recovered`.
- **Test:** `RestartTest.twoDisksAsTheyWereFirstMadeWaitLikeEmptyOnes` and `oneSuchDiskIsDamagedUntilItHasCaughtUp` failed without it.
- **A wrong guess:** at first a disk counted as new only while it had no term, as a peer sends its term and its entries within a heartbeat. A second tester (a model) let one new node learn the term from the other, restarted it, and lost 90 fills again. Now a new disk stores no term until its node gives or gets a vote, or is verified or marked. `alsoIfOneLearnsTheTermFromTheOtherAndThenRestarts` failed without that, and real nodes served 10 of 100 fills. The Spin model has the rule as `NEW_DISKS`.
- **A changed test:** `RecoveryTest.aBackupFromBeforeARecoveryWithNoEraIsSetAside` had used this very bug to stage a recovery by 0.4.0. It now attests two disks as intact, as 0.4.0's recovery did.
- **Cost:** none in a cluster that has been started with all its nodes.

## An attempt that was undone

Commit 6cbc929d noted in the term's record that the disk had not voted, and wrote that record again at the first vote. `FullLogTest` and one case of `FlowControlTest` then failed.
The one more write is the whole cause: added by itself to the code before, it fails both in the same way, as it shifts every later event of a simulated run.

- `FullLogTest` needs all three logs to fill. In the shifted run one node was still waiting for a snapshot.
- `aShardGoesAtThePaceOfANarrowLink` allows no stale answer. With no change to the product, 5 of the seeds 1 to 40 have from 1 to 14. That is the known issue of a flood over a narrow link.

The present fix stores the term in the write that the vote makes anyway, and changes no format.

## A shard that `reshard` made

- **Showed as:** a2 and b2 began the shard and saved fills, and c2 had not yet started. Both were installed again from `reshard`'s folders. All three fetched the parent's state, and served 0 of 10 fills with no mark.
- **Cause:** such a shard may begin with two nodes, so the rule above does not hold for it. A new folder counted as empty only if a peer was serving as it started.
- **Fix:** the parent already journals that its child begins, before any node of it votes. It now keeps that, and a node asks for it before it fetches. If the shard has begun, the folder counts as empty.
- **Test:** `ForkFilesIT.twoNodesThatAreInstalledAgainDoNotBeginTheirShardAnew` failed without it.
- **Cost:** a node that first starts after its shard has begun counts as empty until it has caught up, also while no peer serves. If another disk is lost before then, the shard waits for an operator, or for a pair's other half. The parent's snapshot has an item for each child.
- **Left:** the parent has no such record if it forked before version 5 or while its recovery was open, or was recovered from before the beginning. If it also still has its files for the child, and no peer serves, two new folders pass for sound. So do two copies that were taken between the fetch and the first election, if nothing shows that they are old.
  `FoundingTest.twoDisksThatHaveOnlyTheParentsStateDoNotElectOneThatLags` starts from such disks, and is expected to fail.

| Tried for those | Result |
|---|---|
| The rule for `init`'s folders | Seeds 43 and 215 of `SimulationTest` never healed: a late third node and one bad disk made two damaged |
| A new bit in the pre-vote, so that only two new disks together count as damaged | Seed 215 still never healed. A late node and one copy from before the first election are just such a pair, and only one disk is bad. The three nodes can't tell the two cases apart |
| Taking a parent that has no record for one whose child has begun | Only weighed. Every reshard during an open recovery would then need a recovery of the child |
| Naming each node in the parent's journal before it first votes | Only weighed. It has the same gaps in the parent's record, and a late node could not join while the parent is down, which `onceItHasBegunItNeedsNoParent` requires |

What this note leaves open was dealt with in [a later release](../fencing.md).
