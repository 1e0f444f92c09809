# A recovery ended while inputs waited under a former symbol

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Two stocks were defined after shard 2's backup, got a dividend and a price by hand, and were renamed. Every resend was acknowledged and the dismissal was accepted, but shard 2 showed equity of 66,000 for 50,000 with no flag.
- **Cause:** The latest instruments define only the new symbol. `LostNames` held the rename, the dividend and the price under the old one, and the comparison of the shards ignored what it held.
- **Fix:** A recovering shard reports the names that it awaits. The dismissal is refused if shard 1 knows such a name and has not excepted it. The message asks for the row that first defined it, which frees the inputs.
- **Test:** `TwinAccountsTest.anInputThatWaitsUnderAFormerSymbolKeepsARecoveryOpenUntilThatIsDefined` and the two after it. They failed without the fix. `RecoveredNamesTest` had an expected failure in which the latest row alone was to free the price, and it now asserts the refusal and the remedy. The tester's story, with that remedy added, gave 50,000 on real nodes.
- **Wrong guess:** That shard 1 would not report a merged stock's name. It does, so an input that waits under one stops the dismissal too, until that stock is excepted.
- **Not built:** Applying a held rename once its new symbol is defined. The shard would have to guess the terms from before the rename.
- **Cost:** None for a fill, and no stored state.
