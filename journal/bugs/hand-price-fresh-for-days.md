# A price by hand passed as fresh for four days

- **Found by:** a tester of prices (a model).
- **How it showed:** Monday's price was used on Thursday, with no flag.
- **Cause:** The limit allowed for a long weekend on every day of the week.
- **Fix:** It is 48 hours, not counting weekends, so at most one close can be missed. **This narrows the bug and does not end it:** a price an hour old is still not stale, where the brief allows 250 ms.
- **Test:** `ManualPricesTest.inEarlierVersionsOnlyAWeekendMadeAPriceLastOverTwoDays`. [hand-price-has-no-age.md](hand-price-has-no-age.md) goes on from here.
- **Why no more:** No price by hand is ever 250 ms old when it is read. Counting its age would make every holder, and so every firm-wide list, stale all the time, and the flag could no longer tell of a dead feed. One weekday would flag every holiday, as the cluster has no calendar.
- **Later:** Version 6 asks for `good_until`, and ends the bug: see [option-model.md](../option-model.md#how-long-a-price-counts).
