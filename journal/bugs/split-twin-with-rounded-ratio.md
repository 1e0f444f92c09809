# 4 for 3 was applied again as 13333 for 10000

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** I compared ratios exactly.
- **Fix.** The shares that they add or take need agree only to 1%.
- **Test.** `UnlikelyActionsTest.aSplitThatComesAgainWithAnotherDateAppliesOnce`
