# A new shard began empty, and its parent dropped the accounts

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** After a recovery from a backup older than a reshard, half of the accounts were gone with no flag.
- **Cause.** Empty nodes that were attested elected a leader and journaled a fork of themselves. The parent took their serving for proof that they had fetched.
- **Fix.** A forked shard's node with an empty log takes no office. If no node of the shard has begun, each fetches the parent's files, and still counts as a lost disk until it is attested. The rule only declines an office that was won, which the Spin model has always allowed.
- **Test.** `ForkFilesIT.aNewShardWhoseDisksAreAllLostBeginsFromItsParentAndNeverEmpty`.
- **What failed.** I weighed fetching at every start of an empty node. That would block a node that its partner waits for, and would found the shard again with no operator.
- **Cost.** A forked shard with no disks, whose parent has nothing to give, can no longer be started empty.
