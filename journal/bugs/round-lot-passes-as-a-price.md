# The hundreds of an unquoted quantity passed as a price

- **Found by:** A tester of the ledger's fixes (a model).
- **How it showed:** The row `A,FUND,-1,500`, with its price left out, loaded a short of one share, as the fund cost 480.
- **Cause:** A last cell within 10% of the defined price was believed. Round lots come that near to most prices over 270.
- **Fix:** A price in whole hundreds must equal the defined one.
- **Test:** `UnclearFilesTest.orIfItsInstrumentFitsOnlyTheTwo`.
- **Cost:** A small file whose only prices are such hundreds needs `--ragged-rows`.
