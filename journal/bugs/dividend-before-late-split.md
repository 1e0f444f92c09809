# A dividend that came before an earlier split lowered the mark too little

- **Found by** a tester of the back office (a model), on a real cluster.
- **Showed** as equity of 504,500 for 500,000.
- **Cause.** The amount was for the new shares, and was taken from a price in the old.
- **Fix.** `ExMarks` raises the price again before the split, and lowers it after.
- **Test.** `ActionOrderTest.aDividendAfterASplitLowersTheMarkByItsWholeAmountInEitherOrder`
