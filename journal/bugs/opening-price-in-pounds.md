# A pence stock's opening price in pounds was read as pence

- **Found by:** A tester of the CSV loaders (a model).
- **How it showed:** An `instruments` row with a multiplier of 0.01 and the price £72.50 hid a shortfall of 20,078.
- **Cause:** No price was converted in a file of terms.
- **Fix:** A stock's price with a currency's mark is converted if the stock is marked in hundredths. Such a mark is refused in a row for an option on that stock. Converting its strike was tried, and a second tester (a model) broke that in three ways: the stock in the same file, an option that is itself in pounds, and a premium that was left as it was. A first version also converted `7250p` to pounds for a stock with no multiplier. An older test refused that, rightly, as the multiplier may have been forgotten.
- **Test:** `UnclearFilesTest.aStocksOwnRowIsConvertedBetweenPoundsAndPence`.
- **Cost:** None.
