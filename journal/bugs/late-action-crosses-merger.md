# A dividend or an exercise from before a merger was booked on the merged shares

- **Found by** a tester of the back office (a model), on a real cluster, and a tester of options.
- **Showed** as 1,000 shares for 800, and as a dividend for the wrong holders.
- **Cause.** Either name meant the buyer.
- **Fix.** An exercise delivers the stock of its own time. A dividend or a split from before the merger is refused and disputed, as nothing keeps whose shares were whose.
- **Test.** `ActionOrderTest.aDividendFromBeforeAMergerIsNotPaidOnTheMergedShares`, `ActionOrderTest.anExerciseFromBeforeAMergerDeliversTheTargetsShares`
