# SPAN spread a serial option in its own month

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** 100 calendar spreads needed 500 for 40,000.
- **Cause:** `<undC>` was not read.
- **Fix:** The delta counts in the future's month, and a future that the file lacks flags. See [the design](../formulas.md).
- **Test:** `SpanFileTest.anOptionIsSpreadInTheMonthOfItsFuture`.
- **Cost:** A file must be loaded again after the upgrade.
