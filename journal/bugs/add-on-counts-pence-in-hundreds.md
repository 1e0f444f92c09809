# Add-ons counted a pence stock in hundreds of shares

- **Found by:** Testers of the margin engine and of the clients (models).
- **How it showed:** A schedule's add-on gave 15,000 for 7,575, and a `liquid_quantity` 156,250 for 465,625.
- **Cause:** Both counted units, and a unit of such a stock is 100 shares.
- **Fix:** Both count shares.
- **Test:** `EqualTermsTest.aSchedulesAddOnIsTheSameInPenceAndInPounds` and `aLiquidQuantityIsInSharesWhateverTheQuotation`, each under version 6 first.
- **Cost:** A `liquid_quantity` that was stated in units must be restated.
