# A clearing house's cap on option value was not flagged

- **Found by:** A tester of outside formats (a model).
- **How it showed:** An account had an excess of 5,000, which the cap would not allow.
- **Cause:** Only a commodity's parts were compared with those understood.
- **Fix:** The clearing house's are too. See [the design](../formulas.md).
- **Test:** `SpanFileTest.aMethodOfTheWholeClearingHouseIsReportedToo`.
- **Cost:** An unknown part flags all of that file's holders.
