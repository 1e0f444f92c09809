# A spread's bust undid it although its legs named other instruments

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** Its legs had no prices, and nothing was flagged.
- **Cause:** Legs were read only if they had prices.
- **Fix:** Each defined instrument that the legs name must be a booked leg, or its root.
- **Test:** `BookerTest.aSummarysBustWhoseLegsHaveNoPricesMustNameItsInstruments`.
- **Cost:** None for a fill.
