# A recovery opened a gap for each token in use

- **Found by:** A tester of the security fixes (a model).
- **How it showed:** A node of shard 1 restarted while shard 2 was lost. After the runbook's last step for shard 2, the gap `revoked-NAME` still flagged every account, though nobody had revoked that token.
- **Cause:** Two fixes met. A recovery [revokes its tokens in every shard](recovery-ends-tokens-in-one-shard.md), and a node takes a revocation from a shard that it has not heard since its start for [one that it missed](returning-shard-takes-revoked-token.md).
- **Fix:** The revocations in a recovery's first batch open no gap. Those that waited in its outbox still do. Comparing times was rejected, as a busy token is always used between a recovery and the batch's arrival.
- **Test:** `RecoveredBatchesTest.theOtherShardTellsWhatARecoveryEndedFromWhatAnOperatorRevoked`.
- **Left:** The false flag remains for tokens past the 1,024 of one batch, and at a node that gets the batch in a snapshot. If a recovery ends no token, an operator's revocation can be its first batch, and then opens no gap.
