# A withdrawn split came back with a backup, and its withdrawal was refused

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Shard 1 was recovered from a backup that had the split still to come. The holder was left with 100 shares for 1,000, flagged.
- **Cause:** Only a shard that takes a carried withdrawal could undo a split that had taken effect.
- **Fix:** While its recovery is open, shard 1 does the same. The holders are flagged `late_split`, since the opposite split does not bring back fractions or options' terms.
  Holding back every split during a recovery was rejected: the true ones would then misprice their holders for hours.
- **Test:** `RecoveredShardTest.aWithdrawalThatTheDecidingShardLostUndoesItsSplit`, which shows the refusal under version 6.
- **Cost:** None.
