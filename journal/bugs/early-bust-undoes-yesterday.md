# A bust that passed a slow resend undid yesterday's trade

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** Today's 900 stayed, and yesterday's 100 went.
- **Cause:** Reports were let past a gap after 2 s.
- **Fix:** Busts and corrections wait until nothing before them is missing, and [a bust's figures are compared](bust-figures-not-compared.md). One
  with no date that fits several old trades is rejected.
- **Test:** `GapTest.aBustWaitsForAResendHoweverSlow`, `BookerTest.anAmendmentWithNoDateThatFitsSeveralOldTradesIsRejected`.
- **Cost:** While a gap is stuck, and flagged, later busts are not booked.
