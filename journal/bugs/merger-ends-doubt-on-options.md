# A merger ended the flag that a refused split had put on the target's options

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as 3 contracts for 9 with no flag, after a late split was refused and the merger then came. It was never released.
- **Cause.** The target's doubts move to the buyer, but only the stock's holders were tied to the new one.
- **Fix.** The holders of its options are tied to it too.
- **Test.** `OrderPropertyCasesTest.aSplitThatWasRefusedStillFlagsTheOptionsOnceTheStockIsMerged`
