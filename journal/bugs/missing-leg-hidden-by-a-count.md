# With `both`, other fills hid a missing leg or its missing correction

- **Found by:** A review of the known issues, and a tester of the clients and connectors (a model).
- **How it showed:** A leg in two parts, any fill of the same second, or another order's early legs stood in for a leg that never came. One corrected leg answered a correction of the whole spread's quantity.
- **Cause:** `MissingLegs` only counted fills, and counted an early leg both for its order and for its second.
- **Fix:** A summary's details list its legs, and `FillAmounts` compares their number, their total and each instrument's quantity. An order's first summary takes its fills back from their second. A correction awaits one answer for each leg that it changes.
- **Test:** The cases with `x`, `p` and `Q` in `DeclaredSpreadsTest`, and its `aCorrectedSummaryAwaitsACorrectionOfEachLegWhoseQuantityItChanges`.
- **Cost:** A fill of such a source writes the same two notes, with up to 66 spare amounts in each sum. A summary writes one more. Not timed.
- **Still open:** If no fill has the summary's OrderID, an outright trade of that second can hide a leg in its own instrument, or one that the summary does not name. It may be that leg. `anOutrightTradeInAMissingLegsInstrumentDoesNotHideIt` is expected to fail.
- **Still open:** A leg counts with its first quantity, so the flag outlasts a correction that makes it whole. `SoundReportsTest.aLegThatIsCorrectedUpToItsSummarysQuantity` is expected to fail.
