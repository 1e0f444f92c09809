# A row's price was ignored for good after a split

- **Found by:** A tester of the back office (a model).
- **How it showed:** A stock priced by its daily instruments kept its last price from before the split, with each new `good_until`. Equity was 30,000 for 14,000.
- **Cause:** `SplitHistory.inPresentShares` always kept the present opening price.
- **Fix:** A row from after the split prices the new shares. An earlier one, or one with the replaced price, is reported and vouches for nothing. The first attempt also took the price of a whole Java row with no time, and so priced the option that had inherited its symbol. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aRowFromAfterASplitPricesTheNewShares` and the two after it.
- **Cost:** A first price that is nearer to the old shares' flags `undated_price`.
