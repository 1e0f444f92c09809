# What was still wrong after the first fixes for actions out of order

| Showed | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| A true dividend of 10.48, two days after one of 10.40, was refused and flagged nobody | A property test of a week in random orders, written by a model | Every near twin counted as a copy | One that differs in both day and amount is disputed | `ActionOrderTest.aRefusedDividendThatDiffersInBothDayAndAmountMayBeAnother` |
| A disputed settlement's flag ended eight expiries later | The fixes' author (a model), by reading | A forgotten contract loses its doubts | Its tied accounts get `forgotten_in_doubt` | `ForgettingTest.aDisputedSettlementStillFlagsItsHoldersOnceTheContractIsForgotten` |
| A dividend on the old shares was judged large by the new shares' mark | A tester of those fixes (a model), on a real cluster | It took the present mark | It takes the price of its own shares | `ActionOrderTest.aLateDividendIsSizedByThePriceOfItsOwnShares` |
| After a plain change of symbol onto a defined name, that morning's split was refused. 0.4.0 booked it | The same | Every joining of two stocks counted as a merger | Where neither has had an action, it is booked, and flags only if their marks differed | `ActionOrderTest.anEarlierSplitIsBookedAfterWhatMayBeAPlainChangeOfSymbol` |
| A dividend was saved in shard 1 and refused in shard 2 | The same | Each shard refused by its own statements | It is paid everywhere, and a shard with such a statement flags it | `ActionOrderTest.aDividendFromBeforeASplitAndAStatementIsPaidAndFlagged` |
| A dividend or an adjustment for after its instrument had ended raised a false flag | The same | Every refusal was disputed | These are not | `ActionOrderTest.aDividendForAfterACashMergerIsRefusedAndFlagsNobody` |
