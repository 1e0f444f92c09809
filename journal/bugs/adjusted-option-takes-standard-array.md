# An adjusted option took the standard contract's array

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** A seller needed 812,040 for 1,218,060.
- **Cause:** It kept its series, and sizes were not compared.
- **Fix:** The array is scaled. A new root or an unexplained size flags until the series changes. See [the design](../formulas.md).
- **Test:** `SpanFilesTest.anAdjustedOptionIsChargedForItsOwnSize`, and the test after it.
- **Cost:** An adjusted option needs its `span_series` stated anew.
