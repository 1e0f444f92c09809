# A bust or correction that named no contract was not read in its trade's terms

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** Three finds. A commission of 300 became 3. A price was not scaled, or was booked in another currency. A bust at 9 undid a trade at 50.
- **Cause:** The message was read before its trade was found.
- **Fix:** It is read again with the trade's instrument.
- **Test:** `BookerTest.aCorrectionThatNamesNoContractIsReadInItsTradesTerms` and `aBustsPriceIsComparedThoughItNamesNoKnownInstrument`.
- **Later:** [One that comes before its trade](early-correction-not-scaled.md).
