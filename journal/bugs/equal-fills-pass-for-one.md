# Lone busts in two equal fills of a spread passed for a whole fill

- **Found by:** A model, as it mended [a related bug](wrong-legs-taken-for-one-fill.md).
- **How it showed:** With no leg prices, one leg each of two equal fills was busted. One summary's commission was given back whole, or not at all, with no flag.
- **Cause:** A fill's legs were told by their time and size alone. Those are alike if the fills share an instant, or share a second at a venue that stamps each leg apart.
- **Fix:** The shard numbers an order's legs in each instrument, for as long as each comes within a second of the last. A whole fill's legs must have the same number. A node gives legs their summaries in that order too.
- **Test:** `BookerTest.loneBustsInTwoFillsOfOneInstantAreNoWholeFill` and `legsThatAreStampedApartAreToldByTheirPlace`.
- **Weighed and dropped:** Having the node name each leg's summary. It knows that only for first legs, and only by the same order.
- **Cost:** Up to two more notes for each leg of a spread, which was not timed. If the legs of one second's fills are saved in different orders, the bust of a whole fill flags its account until that is dismissed, and if those fills are equal too, lone busts can still pair up.
