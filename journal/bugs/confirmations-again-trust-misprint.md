# A confirmation that came again trusted a later misprint

- **Found by** a tester of the back office (a model). The records had it too, for a Java sender with a fast clock.
- **How it showed.** A file loaded again ended a later flag: equity was 4,960,000 for 10,000.
- **Cause.** A confirmation had no identity, and a row was dated at each load.
- **Fix.** Each counts once. See [one-gate-for-marks.md](../one-gate-for-marks.md). The benchmark's day of doubts again sends its confirmations, dated ahead, in one batch with the real prices.
- **Test.** `MarkGateTest.aFileOfConfirmationsThatIsLoadedAgainTrustsNoLaterJump` and `theCopyOfAConfirmationFromAFastClockTrustsNoLaterJump`.
- **Cost.** A row for a new jump needs other words. `PriceConfirmation` has one more field.
