# Busts of both sides of a cross that came before it flagged an account

- **Found by:** a tester of the FIX fixes (a model).
- **How it showed:** Both were booked, and one account stayed flagged for the other's bust.
- **Cause:** `Strays` kept one amendment for each ExecID.
- **Fix:** It keeps one for each account. An account whose own bust was waiting gets no doubt for another's.
- **Test:** `BookerTest.bustsOfBothSidesOfACrossMayComeBeforeIt`.
- **Cost:** None.
