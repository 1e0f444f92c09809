# After a merger, the buyer's split was refused, a late trade was flagged, and a late price was passed over

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** with every input in the manual's order.
- **Cause.** The target's splits counted as the buyer's, and a late trade could not be carried through the buyer's actions.
- **Fix.** Only a stock's own splits refuse another. A late trade gets the buyer's actions since the merger. A late price pays the ratio's fractions.
- **Test.** `ActionOrderTest.aLateTradeInAMergedStockGetsWhatItsBuyerHasDoneSince`, `ActionOrderTest.aLatePriceOfAMergedStockStillPaysItsFractions`
