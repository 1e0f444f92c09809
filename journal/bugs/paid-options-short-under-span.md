# Paid long options were in shortfall under SPAN

- **Found by:** A tester of outside formats (a model).
- **How it showed:** Puts worth 200,000 needed 389,010.
- **Cause:** An array can lose more than its option is worth, and the charge had no limit.
- **Fix:** A commodity with only long options is charged at most their value. See [the design](../formulas.md).
- **Test:** `SpanFilesTest.longOptionsAloneAreChargedAtMostTheirValue`.
- **Cost:** Their holders are valued again in each round that moves one.
