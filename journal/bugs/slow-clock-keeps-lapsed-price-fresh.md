# One slow clock of two kept a lapsed price fresh

- **Found by:** A tester of small clusters (a model).
- **How it showed:** Two sites started cold, one with a slow clock. A price by hand whose `good_until` had passed was fresh at both.
- **Cause:** Of two clocks that differ the journal goes by the earlier, and such a price lapses by the journal's time.
- **Fix:** While the time is in doubt, answers are stale once anything is due by the later clock. That ends when the clocks agree or the third site returns.
- **Test:** `SteppedClocksTest.whatIsDueByTheLaterOfOnlyTwoClocksMakesAnswersStaleUntilTheyAgree`.
- **Cost:** A fast clock of two has the same effect, and all the shard's answers are stale, not only the holders'.
