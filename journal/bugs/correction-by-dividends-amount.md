# A correction by a dividend's amount was lost

- **Found by:** A tester of prices (a model).
- **How it showed:** A close of 100 was lowered to 99.75, and then corrected to 99.75. The mark stayed there, where 99.50 is right.
- **Cause:** The desk compared the feed's price with the lowered one.
- **Fix:** The ledger tells the desk the price before dividends, and copies are compared with that. An image after a dividend is therefore no longer exempt from doubt.
- **Test:** `CorrectionsTest.aDividendHidesNoCorrection`.
- **Cost:** A map entry for each stock whose mark was lowered.
