# An option was settled at a stale quote

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** A call 30 in the money was settled at 16, for good, with no flag.
- **Cause:** Only a price far too high was refused, and only one under half was doubted.
- **Fix:** The same check as for [a deliverable](adjusted-option-settles-at-any-price.md). An index may be at any level of its last day, as a morning's fixing is.
- **Test:** `OptionSettlementTest.aPriceMustBeWhatTheOptionIsInTheMoneyBy`, `anOverrideOfEitherMarkLetsAnyPriceThrough` and `anIndexMayHaveBeenFixedInTheMorningAndHaveMovedSince`.
- **Cost:** The underlying's close must be loaded first if it has moved by over 2%. An error within that 2% still passes: the shard does not have the official fixing.
