# A rejected report flagged nobody if its identity was booked

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A trade of 900 under an ExecID that was used again left no flag.
- **Cause:** Any such report was taken for a copy of the booked one.
- **Fix:** Another quantity or Symbol raises a doubt of its own, and so do charges that are not booked.
- **Test:** `BookerTest.aRejectedReportOfOtherFiguresFlagsThoughItsIdentityIsBooked`.
