# A revoked token booked fills during a reshard

- **Found by:** a tester of small clusters (a model).
- **How it showed:** `revoke` succeeded, and a running shard that lacked the new `cluster.toml` went on taking the token's fills.
- **Cause:** A node refused every connection with another slot table, although it served on itself.
- **Fix:** A node lets in a client with a later table, says that it is not serving, and takes only revocations and the questions about them. In the other direction, a node with the new file asks the others what they have revoked, once a second.
- **Test:** `TokenTest.nodesThatLackAReshardsFileTakeARevocationAndNothingElseFromThoseWhoHaveIt`.
- **Cost:** None.
- **Rejected:** letting in a client with an earlier table too. Its read token would take a position of the parent from after the fork, which stands for nothing in a child.
