# A merger with no ratio, or after a later dividend of its buyer, flagged nobody

- **Found by** a tester of options and corporate actions (a model), on a real cluster, and a property test of a week in random orders, written by a model.
- **Showed** as equity of 50,000 for 46,000.
- **Cause.** Marks within 10% passed for equal, and a merger had no time.
- **Fix.** `Mergers` flags the accounts that it moves unless that is plainly right.
- **Test.** `ActionOrderTest.aMergerWithNoRatioAtAnotherPriceFlagsTheHoldersThatItMoves`, `ActionOrderTest.aMergerThatComesAfterALaterDividendOfItsBuyerFlagsThoseWhoMissedIt`
