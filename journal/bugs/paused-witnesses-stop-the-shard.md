# Witnesses that had stood still stopped a shard, and `attest` was refused

- **Found by:** A tester of the core (a model).
- **How it showed:** Two of a pair's witnesses paused for 1.5 s while the other site lost its disks. With all nine running, the shard had no leader, `status` named no cause, and `attest` was called needless.
- **Cause:** The [fix for a replaced machine](../what-a-member-holds.md#a-process-that-stood-still) keeps its doubt in each voter, and a node asked only its own.
- **Fix:** A node that has no leader, and hears an unverified voter of its paired site, names this wait and takes `attest`, which it passes to its witnesses.
  Letting the node's own answer end a witness's doubt was rejected: both witnesses can be replaced while their node is cut off.
- **Test:** `NineVotersTest.aNodeNamesTheWaitOfWitnessesThatStoodStillAndAttestingItEndsThat`.
- **Cost:** None beyond the wait itself.
