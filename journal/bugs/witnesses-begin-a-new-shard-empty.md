# Witnesses began a forked shard with no accounts

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** A new shard's nodes were attested while its parent was down. A witness was elected, the shard served empty, and the parent deleted the accounts' only copy.
- **Cause:** Only a node knows that its shard is a fork, and the witness's first entry made the nodes' logs look begun.
- **Fix:** A witness with no leader's entry does not stand. `ChildWatch` is unchanged, as a child can no longer serve without its accounts.
- **Test:** `NineVotersTest.witnessesDoNotBeginAForkedShardWhoseNodesLackItsAccounts`.
- **Cost:** None.
