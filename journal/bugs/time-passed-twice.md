# A time that the journal passes twice gave the wrong position

- **Found by:** the developer of [an earlier fix](time-skipped-by-wrong-clocks.md) (a model). A checker of the tests (a model) named the fix.
- **How it showed:** After two fast clocks and an idle spell, `--at` gave the position that the fast clocks had dated so. A step back between two snapshots whose own times were in order went unseen.
- **Cause:** Of two passes, the steady one was preferred to the jump, though either can be the true one. And only the snapshots' times said where to search.
- **Fix:** Every time that is passed twice is refused, with both positions. From version 5 a snapshot counts the steps back, and each stretch with one is searched. So is the stretch since the last snapshot.
- **Test:** `AuditTest.anIdleTimeThatFastClocksHadShownIsRefused` and `aStepBackIsFoundBetweenAnyTwoSnapshots`.
- **Cost:** After two clocks were wrong by an hour, an hour of times must be asked for by position. Finding any earlier time also replays the journal since the last snapshot, with no accounts.
