# A report's commission and fees were not booked

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** Equity was 500 too high, so a shortfall showed as an excess.
- **Cause:** Nothing read those fields.
- **Fix:** A `ReportDetails` input follows the fill with its charges. The shard keeps them beside the trade, pays them when it is booked and gives
  them back when it is reversed. Each has a kind, so a fill and its capture may each state some. What can't be known exactly flags the account.
- **Test:** `BookerTest.chargesAreBookedOnceAndFollowTheirTrade`, `chargesWaitWithTheirTrade`, `chargesThatAreNotKnownExactlyFlagTheBookedTrade`.
- **What failed:** A flag alone would fire on every fill of such a venue. Folding them into the price would make the same trade in a file a conflict.
  A field in `Execution` would widen every fill's row. Charges are lost if their trade waits in suspense until its date is dropped.
- **Cost:** One more record for each fill that has charges, off the fast path. Whoever loaded them as `cash` must stop. Until version 5 takes effect
  they are not booked.
