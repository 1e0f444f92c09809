# A new day's first messages were not counted as missing

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** With a stalled resend A held 1,200 for 1,700, and the Logout was confirmed.
- **Cause:** Numbers to be read again were `unconfirmed`, which no test for a gap counted.
- **Fix:** They count once the last report has failed to come again. See [the design](../session-progress.md).
- **Test:** `NumberingTest.onceTheLastReportDiffersTheNumbersThatHadArrivedAreAGap`.
- **Cost:** Nothing.
