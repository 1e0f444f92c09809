# A dismissal that was sent again after a recovery dropped another fill

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** The sources were sent again in another order, and then the dismissals, as the runbook said. One dropped a true fill, and the shortfall was 12,500 for 15,000, with no flag.
- **Cause:** A dismissal or booking names its input by a position, and a recovery gave positions out again.
- **Fix:** A recovery moves the position to two million times its second since 1970. A dismissal, booking or question that names a skipped position is refused.
  A read token from the lost history is no longer ahead of the shard, and a client's copy of the terms from that history counts as outdated.
- **Tried first:** Refusing such positions while the recovery is open. An old file that was loaded later still dropped the fill, and true dismissals had to wait.
  A field for the history was rejected, since every row, token and query would need it, and old programs would leave it out.
- **After a recovery under version 6:** That jumps only at the upgrade, so the positions in between were given out twice. They were refused only while the recovery was open, and a lost dismissal that came later still dropped a fill.
  Now they are refused for good, and `doubts` lists their inputs under positions at the end of the jump (`ReusedPositions`). Moving the inputs themselves was rejected, since a position also decides what a name meant and the order of booking.
- **What is left:** The jump rests on the runbook's step that clocks are right:
  a second recovery from one backup, dated before the first, could in time count up to the first one's positions.
- **Test:** `RecoveredPositionsTest`, whose case under version 6 drops the fill, and `LostHistoryTest`. `norDoesOneThatVersion6LostOnceTheShardIsUpgraded` failed before the second fix.
- **Cost:** Positions have 16 digits after a recovery, and no longer count the inputs. They stay below 2^53.
