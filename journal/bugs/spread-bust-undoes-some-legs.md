# A spread's bust undid some legs, or was rejected though it was sound

- **Found by:** A tester of the FIX connector's fixes (a model).
- **How it showed:** A bust that misstated one leg undid the others. A sound bust was rejected if its legs had no quantities, or if the spread's ratios were not in lowest terms. Each flagged the account.
- **Cause:** The shard compared each leg by itself. The gateway required a quantity for each priced leg, and guessed the summary's own from its legs'.
- **Fix:** Under version 7 the shard compares every leg before it undoes the first. A bust's leg needs no quantity. If a summary's legs don't show its quantity, that is kept in a second name of the first leg.
- **Test:** `StatedFieldsTest.aBustThatMisstatesOneLegUndoesNone`, `aSpreadsBustNeedNotShowItsLegsQuantities`, `aSpreadWhoseRatiosAreNotInLowestTermsMayBeBustedWithNoLegs` and `aBustWithNoLegQuantitiesIsStillCompared`.
- **Cost:** One alias for each such summary, and one more look-up for its bust.
