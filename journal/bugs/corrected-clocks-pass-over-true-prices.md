# After fast clocks were corrected, true prices were passed over

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** Two clocks were an hour fast while a price was set by hand. Once they were right, each price of the next hour was a `duplicate`, and the holder was fresh at 41,000 for 10,000.
- **Cause:** The latest date wins. A mark from the future loses its date only when a feed's watermark proves the clocks right, and a price by hand has no feed.
- **Fix:** When the journal's time goes back behind such a price, its holders are stale as `future_price`, and the next price replaces it whatever its date. The leader cuts an epoch as soon as the clocks agree that the last one is dated too late.
- **Tests:** `ManualPricesTest`: `aPriceThatFastClocksDatedGivesWayToTheNext` and `oneThatSlowClocksFellBehindKeepsItsDate`.
- **Rejected:** Taking the date away at once. If the clocks have only become slow, that would leave every recent price stale after they are right again.
- **Cost:** While the flag stands, an older file's price replaces the mark too.
