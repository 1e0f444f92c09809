# Dollars were charged as a foreign currency

- **Found by:** A tester of the clients (a model).
- **How it showed:** An account with only dollars needed 25,000.
- **Cause:** An `fx` named USD had an id of its own.
- **Fix:** That name is refused for a currency, and a stored one flags its holders.
- **Test:** `MixedUnitsTest.noCurrencyCanTakeTheDollarsName`, and the test after it.
- **Cost:** A table of rates must leave that row out.
