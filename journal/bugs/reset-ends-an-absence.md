# A reset ended the gap of an absence whose fills it had discarded

- **Found by:** A review of the recorded assumptions (a model).
- **How it showed:** A venue logged out within its hours, queued fills and returned with a new sequence. The fills were missing with no flag.
- **Cause:** `Attendance` ended the gap at any Logon that caught up.
- **Fix:** Hours that no [proved span](../proved-spans.md) covers open `reset-COMPID`.
- **Test:** `ProvedHoursTest.aResetAfterAnAbsenceWithinTheHoursIsALossUntilItIsDismissed`, and `AnyVenueTest.everyReportThatIsDiscardedWithinTheHoursIsFlagged`.
- **Cost:** Each reset within the hours needs a dismissal. Outside them the loss still leaves no sign.
