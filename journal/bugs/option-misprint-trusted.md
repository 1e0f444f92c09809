# A cheap option's misprint was trusted

- **Found by** the project's own records, and shown by a tester of prices and the margin engine (a model).
- **How it showed.** 20 for 0.20 made a false shortfall of 100,000, with no flag.
- **Cause.** Any option could move by 5% of its underlying.
- **Fix.** A mark may also be only eight times too high or too low. See [one-gate-for-marks.md](../one-gate-for-marks.md). A misprint under 0.5% of the underlying, or within eightfold, still passes.
- **Test.** `MarkGateTest.anOptionsMisprintIsNotWashed`.
- **Cost.** An honest jump of that size needs a confirmation.
