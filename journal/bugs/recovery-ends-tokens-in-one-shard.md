# A recovery ended tokens only in its own shard

- **Found by:** a reviewer of the documents and the code (a model).
- **How it showed:** An old token still booked into the recovered shard through another shard's gateway, although its revocation could be among the lost inputs.
- **Cause:** A gateway judges a token by its own shard.
- **Fix:** The recovered shard carries the end of its tokens to the others, as ordinary revocations.
- **Test:** `RecoveredBatchesTest.aTokenThatARecoveryEndsIsEndedInEveryShard`.
- **Cost:** Every shard's senders need new tokens at once. The runbook already had the operator revoke them all.
- **Left:** a shard can't name a token that was issued after its backup, and one whose backup is from before the first reshard knows of no other shard. `token list` calls such tokens `partial`.
