# The last position before a recovery was marked `recovered`

- **Found by:** `DisasterIT`, which failed once on a busy machine.
- **How it showed:** After the dismissal, `why` from a position before the recovery still had the mark.
- **Cause:** A replay looks at a position just before the next is taken, and a recovery opened itself before it took one. We infer that in the test's other runs some input came between. We first suspected the span's end, and a kept waypoint.
- **Fix:** A recovery shows a replay the present position before it changes anything.
- **Test:** `LostHistoryTest.theLastPositionThatARecoveryKeptIsFromBeforeIt`, which failed without the fix.
- **Cost:** None.
