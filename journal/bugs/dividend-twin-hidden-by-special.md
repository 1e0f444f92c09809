# A rounded copy of a dividend was paid, as a special one went ex with it

- **Found by** a tester of the first fixes to the reading of files (a model), on a real cluster.
- **Cause.** I compared only with the sum of that time.
- **Fix.** Each dividend that stands is compared too.
- **Test.** `UnlikelyActionsTest.aSecondSourceRepeatsNeitherOfTwoDividendsNorTheirCorrection`
