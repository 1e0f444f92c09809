# A revocation locked out every other token

- **Found by:** a tester of the console (a model).
- **How it showed:** With two nodes of a shard down, revoking one token made the third refuse all tokens.
- **Cause:** The node heard that its shard lacked a revocation, but not which.
- **Fix:** `LagWatch` then asks that shard for its list of tokens, and the node refuses just the revoked ones. It vouches for none until the list has come. A new field in the first reply was rejected, since nodes of version 6 could not read it.
- **Test:** `FirmOrderTest.aShardThatKnowsItLacksARevocationRefusesJustThatToken`.
- **Cost:** One more query for each revocation that a shard lacks.
