# A trade was booked twice if its reports spelt the instrument differently

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** An ExecutionReport had the ticker, and a capture with the same TradeID had the ISIN. The account held 200 shares for 100.
- **Cause:** A TradeID is kept with the name as it was sent.
- **Fix:** `TradeIds` and the fast path look under every name of the instrument. Trades under two sources are compared by instrument too. See [the design](../names-and-joins.md).
- **Test:** `ExecutionRowsTest.aTradeIdIsKnownUnderEachNameOfItsInstrument`.
- **Cost:** A fill with a TradeID, in an instrument with several names, takes one more probe for each and allocates two short lists. This was not timed.
