# A second source's copy of a correction was taken again

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** My rule for reversals came in place of the one for twins.
- **Fix.** Both apply.
- **Test.** `UnlikelyActionsTest.aSecondSourceRepeatsNeitherOfTwoDividendsNorTheirCorrection`
