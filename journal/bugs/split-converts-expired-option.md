# A split converted an option that had expired before it

- **Found by:** a property test of inputs in random orders, written by a model.
- **How it showed:** The expiries file came after the next morning's split of 2 for 1. The old price was paid on twice the contracts.
- **Cause:** A split took every option that was not settled.
- **Fix:** No action changes an option after its last day, and its price is checked in the old shares.
- **Test:** `OptionSettlementTest.aSplitAfterTheLastDayLeavesTheOptionAsItWas`.
