# The charges of a spread's summary with no leg prices were never booked

- **Found by:** A tester of the FIX fixes (a model).
- **How it showed:** Equity was 10 too high, and the account was flagged at each such fill.
- **Cause:** They went to a trade that the summary does not book.
- **Fix:** They go with the first leg that is reported under the summary's order, within a second of its time, and bears no other summary's. That is saved as two aliases, so a resend or a second copy finds it. Until the leg comes the account is flagged.
- **Test:** `BookerTest.theChargesOfASummaryWithNoLegPricesGoWithItsFirstLeg`, and the two after it.
- **Tried and dropped:** On paper only: a fill of quantity 0 to bear them. A bust of the legs would not give them back.
- **Cost:** One look-up more for such a summary.
