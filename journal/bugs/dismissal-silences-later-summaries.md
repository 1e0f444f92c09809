# One dismissal silenced an order's later summaries

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** 100 for 1,000, unflagged.
- **Cause:** Their doubts all awaited the order's name, which had been dismissed.
- **Fix:** Such doubts are told apart by their cause, which names the summary.
- **Test:** `BookerTest.aDismissalSilencesNoLaterSummaryOfItsOrder`.
- **Cost:** Nothing.
