# A new shard's node was never ready for the fork

- **Found by:** A tester of the fixes to queries (a model).
- **How it showed:** In a reshard on separate hosts with TLS, no new node logged `ready for the fork`, which the operator is told to wait for.
- **Cause:** To keep witnesses out, the client port took only the certificates of the nodes in its `cluster.toml`. The parent gets the file with the new nodes only afterwards.
- **Fix:** It refuses a certificate of a listed witness or with a witness's default name, and takes any other that the cluster's authority has issued.
- **Test:** `ConnectionTest.aNewShardsNodeIsKnownToAParentThatHasTheOldList`.
- **Cost:** A new shard's witness with a name of the operator's choice counts as a node until the parent has the new file. In version 6 every witness did.
