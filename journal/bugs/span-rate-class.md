# SPAN charged rate class 1, whatever that was

- **Found by:** A reviewer of the recorded limits (a model).
- **How it showed:** Takasbank's class 1 is initial margin, and was charged with no flag.
- **Cause:** `<pbRateDef>` and `<adjRate>` were not read.
- **Fix:** The maintenance class is charged. If it is unclear, the load must name one. See [the design](../formulas.md).
- **Test:** `SpanFileTest.everyPartOfAChargeIsForTheMaintenanceClassOrTheOneNamed` and `aFileWhoseRateClassIsUnclearIsRefused`.
- **Cost:** Takasbank's file needs `--rate-class`.
