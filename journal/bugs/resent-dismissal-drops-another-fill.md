# A dismissal that was sent again after a recovery dropped another fill

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** The sources were sent again in another order, and then the dismissals, as the runbook said. One dropped a true fill, and the shortfall was 12,500 for 15,000, with no flag.
- **Cause:** A dismissal or booking names its input by a position, and a recovery gave positions out again.
- **Fix:** A recovery moves the position to two million times its second since 1970. A dismissal, booking or question that names a skipped position is refused.
  A read token from the lost history is no longer ahead of the shard, and a client's copy of the terms from that history counts as outdated.
- **Tried first:** Refusing such positions while the recovery is open. An old file that was loaded later still dropped the fill, and true dismissals had to wait.
  A field for the history was rejected, since every row, token and query would need it, and old programs would leave it out.
- **What is left:** A recovery under version 6 jumps only at the upgrade, and the first rule still covers the positions in between. The jump also rests on the runbook's step that clocks are right:
  a second recovery from one backup, dated before the first, could in time count up to the first one's positions.
- **Test:** `RecoveredPositionsTest`, whose case under version 6 drops the fill, and `LostHistoryTest`.
- **Cost:** Positions have 16 digits after a recovery, and no longer count the inputs. They stay below 2^53.
