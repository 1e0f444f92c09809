# The next day's trade ended a rejected bust's doubt

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The busted 900 stayed, unflagged.
- **Cause:** The doubt had no date, and any report with its ExecID ended it.
- **Fix:** That of [the rejected amendment](rejected-amendment-unflagged.md).
- **Test:** `BookerTest.aRejectedAmendmentsDoubtIsEndedByNoTrade`.
- **Cost:** Nothing.
