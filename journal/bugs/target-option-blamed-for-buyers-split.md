# A trade in a merged stock's option was flagged for a split of the buyer

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** in the manual's order: buy the target's call, the buyer splits, the merger follows, and the purchase is corrected.
- **Cause.** The check for an option that missed a split read the history of its present underlying.
- **Fix.** It reads that of the stock which the option was on at the trade's time.
- **Test.** `OrderPropertyCasesTest.aTradeInATargetsOptionHasMissedNoSplitOfTheBuyer`
- **Wrong guess.** An option's present terms name the buyer, so the target's name must come from its terms at that time.
