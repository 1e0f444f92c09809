# A series that came with its stock, in the new terms, was converted by a late split

- **Found by:** a reader of the project's own records (a model), with no script.
- **How it showed:** Its strike was halved again, with no flag.
- **Cause:** An option that was defined with its stock was taken to be in the same shares as that, and nothing asked which those were.
- **Fix:** It is flagged, unless it has an earlier price, or the stock's opening price is like its last one before the split.
- **Test:** `ActionOrderTest.aSeriesThatCameWithItsStockMayBeInTheNewSharesAlready`.
