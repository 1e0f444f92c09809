# An account from before version 6 looked complete while half loaded

- **Found by:** A reader of the known issues (a model).
- **How it showed:** An account was defined under 0.5.0, and got its first opening positions after the upgrade. It had no flag before the rest came.
- **Cause:** Only a definition under version 6 gave an account a stage of opening.
- **Fix:** At version 7, each such account that has had no position, fill or statement gets the stage of an empty account.
- **What is left:** One that got some of its positions before that, or only cash. It looks like every other old account, and flagging them all would flag the whole firm.
- **Test:** `UpgradeFromVersion4Test.anOldAccountIsHalfLoadedFromItsFirstPositionUntilItsOpeningEnds`, which shows no flag under version 6.
- **Cost:** Such an account needs `--complete`, as a new one does.
