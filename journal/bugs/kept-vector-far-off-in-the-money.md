# A kept vector was 39% off for an option in the money

- **Found by** the project's own records, and shown by a tester of prices and the margin engine (a model).
- **How it showed.** After one tick of 0.14% a covered call needed 198,350 for 324,906.
- **Cause.** The underlying's band ignored how little time value the option had.
- **Fix.** No vector is kept. See [options-at-the-marks.md](../options-at-the-marks.md).
- **Test.** `OptionsAtTheMarksTest.theSameMarksGiveTheSameChargeWhateverCameBefore`.
- **Cost.** More CPU for each epoch.
