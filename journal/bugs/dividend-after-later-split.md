# A dividend that came after a later split was refused, and its holders lacked it

- **Found by** a tester of options and corporate actions (a model), on a real cluster.
- **Showed** as a short that owed 10,000, with no flag.
- **Cause.** It could be paid only on present holdings.
- **Fix.** It is paid on what was held at the split, less the fills in between. It is doubted too if a statement may have included it, or if its fills are no longer kept.
- **Test.** `ActionOrderTest.aDividendBeforeASplitIsPaidOnTheOldSharesInEitherOrder`
