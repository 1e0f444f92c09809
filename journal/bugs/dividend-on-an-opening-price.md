# A dividend on an opening price counted twice

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** Equity was 510,000 for 500,000.
- **Cause:** Only a dividend over 5% doubted that price.
- **Fix:** Any does. Lowering the price would be a guess, as it has no time.
- **Test:** `MayBeStatedTest.anOpeningPriceMayHaveADividendOfAnySizeInIt`.
