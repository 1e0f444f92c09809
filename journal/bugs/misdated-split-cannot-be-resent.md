# A split that had been undone kept out the true one

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** My rule for twins did not count opposites.
- **Fix.** It does, and the refusal says so.
- **Test.** `UnlikelyActionsTest.aSplitThatWasUndoneMayComeAgain`
