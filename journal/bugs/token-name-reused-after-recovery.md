# A token that was issued again after a recovery kept its old secret in other shards

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** `token issue` succeeded. At shard 2 the new secret got 401, and the old one was still an admin's, in no list.
- **Cause:** shard 1 had lost the name, and shard 2 refused the carried input, which nobody hears of.
- **Fix:** shard 1 decides, so a carried token replaces the one of its name.
- **Test:** `ApiTokensTest.aNameThatTheDecidingShardHasLostAndIssuedAgainHasOnlyItsNewSecret`.
- **Cost:** none.
