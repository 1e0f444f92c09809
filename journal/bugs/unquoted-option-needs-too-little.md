# An option that missed a fall needed too little

- **Found by** the project's own records, and shown by a tester of prices and the margin engine (a model).
- **How it showed.** After a fall of 10% a put seller needed 367,705 for 422,756, with no flag.
- **Cause.** The model fitted a lower volatility to the old mark.
- **Fix.** Its sellers are flagged `unquoted_option`. See [options-at-the-marks.md](../options-at-the-marks.md).
- **Test.** `OptionsAtTheMarksTest.aSellerIsFlaggedWhileTheOptionMissesALargeMoveThatMatters`.
- **Cost.** 56 bytes of state for each option. A crash flags the sellers of options that are not quoted.
