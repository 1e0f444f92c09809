# A bust passed the correction that was held for its trade

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** The bust stated the corrected price, and was rejected.
- **Cause:** Held corrections went at the end of their trade's batch.
- **Fix:** They follow their trade at once.
- **Test:** `BookerTest.aHeldCorrectionIsBookedBeforeTheBustThatFollowsItsTrade`.
- **Cost:** None.
