# A rejected bust under its trade's ExecID flagged nobody

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The accounts kept 100 for 0 and for 900.
- **Cause:** The doubt was named by the ExecID alone, which was booked.
- **Fix:** `UnbookedAmendment` names it by its kind, content and date. Only a bust or correction that can be the same one ends it.
- **Test:** `BookerTest.aRejectedAmendmentsDoubtIsEndedByNoTrade`.
- **Cost:** Nothing.
