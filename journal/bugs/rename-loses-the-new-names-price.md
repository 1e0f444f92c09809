# A rename lost the new name's price

- **Found by:** A tester of the back office (a model).
- **How it showed:** The later price of 92 was dropped for the older 100, or lost its `good_until`. Two different `good_until` raised a false flag.
- **Cause:** The join left out the price, and compared its life as a term.
- **Fix:** A price and its life are one value, and the later stands. The deciding shard carries an opening price to the others. See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.theNewNamesLaterPriceStandsWithItsLife`, `NamesInCallsTest`.
- **Cost:** None.
