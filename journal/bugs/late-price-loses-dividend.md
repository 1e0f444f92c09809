# A late price from before a split did not reach a mark that a later dividend had lowered

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as a requirement of 3,963 for 4,003.
- **Cause.** The lowered price passed for a tick in the new shares.
- **Fix.** `ExMarks` knows such a price by its time and amount, and derives it again.
- **Test.** `ActionOrderTest.aLatePriceFromBeforeASplitAndADividendIsConvertedAndLowered`
