# Lone busts in two equal fills of a spread passed for a whole fill

This describes version 5. [Version 6](../declared-spreads.md) replaced the rule.

- **Found by:** A model, as it mended [a related bug](wrong-legs-taken-for-one-fill.md).
- **How it showed:** With no leg prices, one leg each of two equal fills was busted. One summary's commission was given back whole, or not at all, with no flag.
- **Cause:** A fill's legs were told by their time and size alone. Those are alike if the fills share an instant, or share a second at a venue that stamps each leg apart.
- **Fix:** The shard notes for each leg how much its order had traded of that instrument before, and in how many reports. For a whole fill's legs, those amounts must be in the order's ratio, and the counts equal.
- **Test:** `BookerTest.loneBustsInTwoFillsOfOneInstantAreNoWholeFill` and `legsThatAreStampedApartAreToldByTheirPlace`.
- **Weighed and dropped:** Having the node name each leg's summary. It knows that only for first legs, and only by the same order.
- **First form:** It counted reports, and began anew after a quiet second. A tester of the fixes (a model) showed that legs on either side of that second, or a leg in two reports, put the counts out of step. `BookerTest.legsOnEitherSideOfASecondKeepTheirPlaces` and `aLegInTwoReportsLeavesLaterBustsInDoubt` have both.
- **Left:** A node still gives summaries to first legs by count, so a first leg that comes as two reports takes the next summary's commission too. That matters only at a bust, which then flags the account.
- **Cost:** Up to two more notes for each leg of a spread, which was not timed. If an order's legs are saved in different orders, or one is missing or comes as two reports, the bust of a whole fill flags its account until that is dismissed, and if those fills are equal too, lone busts can still pair up.
