# A recovery ended the flag of an unadjusted option

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** A put was listed after shard 2's backup, and its stock paid a special dividend. After the recovery, a solvent seller showed a shortfall of 94,000 with no flag. Its twin in shard 1 was still flagged.
- **Cause:** The latest file of instruments dates the option after the dividend, and shards did not compare whether an option owes terms.
- **Fix:** They do, so the recovery stays open until the option is adjusted, confirmed or excepted.
- **Test:** `TwinAccountsTest.aLostOptionThatOwesTermsKeepsARecoveryOpenUntilItIsAdjustedOrConfirmed`, which failed without the fix.
- **Cost:** None for a fill.
- **Not mended:** If no shard has kept the option, nothing tells it from one that was listed after the dividend. The operator must send its first row again. `OptionLostByEveryShardTest.aLaterRowKeepsTheRecoveryOpenOrTheSellerFlagged` is expected to fail.
- **The refusal's advice:** A tester of the fixes (a model) showed that a lost confirmation now keeps a recovery open, and that the refusal asked only for the latest terms. It and the runbook now ask for the confirmation.
