# A charge was lost when its flag ended

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A rejected report was loaded from a file, which has no charges. And NetMoney was not compared for a stock that was defined later.
- **Cause:** One doubt stood for both the trade and its charges.
- **Fix:** The charges are a doubt of their own. An undefined instrument that states no other kind has its NetMoney compared as a stock's.
- **Test:** `BookerTest.aRejectedReportsChargesAreAwaitedEvenOnceItsTradeIsBooked` and `netMoneyIsComparedForAStockThatIsDefinedLater`.
- **Cost:** A bond that is undefined, states no kind and gives NetMoney flags its account.
