# A premium in pounds was booked as pence

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** 1,000 calls on a stock in pence, bought at their mark with the Currency GBP, raised equity by 37,125.
- **Cause:** `Denomination` knew hundredths only for stocks.
- **Fix:** An option takes its underlying's hundredths, in FIX reports and in files. If a deliverable or another currency hides its units, a price with a currency is refused.
- **Test:** `StatedFieldsTest.anOptionOnAStockInPenceIsPricedInPence`.
- **Cost:** One more look-up for an option's report that states a currency.
