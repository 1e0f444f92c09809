# A shard that was upgraded after shard 1 got no firm-wide input

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Shard 1 had the new version, and shard 2 had one node left to upgrade. A split got 503, and after a revocation shard 2 refused every issued token.
- **Cause:** A carried batch has the version under which it was decided, and a shard on an earlier one can't take it.
- **Fix:** Shard 1 activates a version only after every other shard has, which `UpgradeWatch` learns from their status. The other shards carry nothing but revocations, and from version 7 they label those with the oldest version that a peer can have.
- **Options rejected:** Labelling every batch with the least version that can hold it would have an old shard apply what the new rules had accepted, and would still stop at a field that shard 1 fills in. A version in `PropagationStatus` can't be read by the nodes that are being replaced.
- **Tests:** `MemberVersionsTest`, `UpgradeWatchTest` and `ShardsOnTwoVersionsTest`.
- **Cost:** While another shard is down or not upgraded, shard 1 keeps the old rules, and firm-wide inputs with new fields wait.
