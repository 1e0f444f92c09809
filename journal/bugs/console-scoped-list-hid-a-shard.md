# The console said that no account was short while its shard was down

- **Found by:** A tester of the console (a model).
- **How it showed:** With a token for one account, which was short by 4,000 in a dead shard, the list said "No account is in shortfall."
- **Cause:** The page knew the shards only from the status, which such a token may not see.
- **Fix:** It knows them from `/v1/nodes`, and from the heartbeats' reasons. A list is also partial while its node is out of touch.
- **Test:** `ConsoleModulesTest.aListLacksASilentShardThoughTheStatusIsUnknown`, which failed without the fix, and `ConsoleMarksTest.aTokenForSomeAccountsGetsEveryWarningAndIsOfferedOtherNodes`.
- **Cost:** None.
