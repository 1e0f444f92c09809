# An array for one unit was charged for a lot

- **Found by:** A tester of outside formats (a model).
- **How it showed:** Ten lots of 65 needed 21,900 for 1,423,500.
- **Cause:** `<cvf>` was not read.
- **Fix:** The array is scaled, or flagged if the prices don't show the unit. See [the design](../formulas.md).
- **Test:** `SpanFilesTest.anArrayIsScaledToTheInstrumentsSizeIfThePricesShowTheUnit`.
- **Cost:** A file must be loaded again after the upgrade.
