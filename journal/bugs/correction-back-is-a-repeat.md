# A correction back to an earlier one's figures was taken for a repeat

- **Found by:** A tester of the FIX fixes (a model), and then `AnyVenueTest`.
- **How it showed:** Corrections to 900, 150 and 900 under one TradeReportID and time left 150.
- **Cause:** Such a capture is named by its figures.
- **Fix:** One that was first sent later than its namesake gets a name of its own, and its rank decides. PossResend, or PossDup with no OrigSendingTime, is still a repeat.
- **Test:** `BookerTest.aCaptureCanCorrectBackToAnEarlierCorrectionsFigures`.
