# A recovery's first answers had no mark, and it used tags again

- **Found by** the project's own notes on [the mark](recovery-is-silent.md).
- **Showed as:** answers without `recovered` just after `attest`, and one tag for two figures.
- **Cause:** the attested node sent the `Restoration` like any input, after the election. Positions and epochs both went back with the journal.
- **Fix:** [eras](../eras.md). The marker files are gone. The jump in epochs also ends the stream, whose cursors could skip the changes that were lost.
- **Test:** `RecoveryMarkTest` in `simulator`, and `StreamTest.aCursorThatARecoveryMayHaveLostMustTakeTheListAgain`.
- **Cost:** a recovered shard answers one epoch later. Positions are still used again, so `--at` a lost position gives the new history's figures.
