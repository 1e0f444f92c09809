# An alias joined stocks at unlike prices

- **Found by:** A review of the causes of other bugs (a model), and then a run on real nodes.
- **How it showed:** Stocks at 20 and 100 were joined, and equity was 100,000 for 20,000, with no flag.
- **Cause:** Only a change of symbol compared the marks.
- **Fix:** Every join of instruments other than options does. See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.anAliasBetweenUnlikePricesIsFlagged`.
- **Cost:** None.
