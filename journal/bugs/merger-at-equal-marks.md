# A merger at equal marks took a late dividend for the wrong stock's

- **Found by:** a reader of the project's own records (a model), with no script.
- **How it showed:** The holders of both stocks were paid, with no flag.
- **Cause:** Equal marks were taken to show one company under two names.
- **Fix:** Any split or dividend from before two defined stocks were joined flags their holders.
- **Test:** `ActionOrderTest.aLateDividendAfterAMergerAtEqualMarksMayBeTheOtherStocks`.
- **Cost:** A plain change of symbol onto a name that was defined already, followed by an earlier action, needs one `confirm`.
