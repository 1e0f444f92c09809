# A session's first Logon ended an absence that it could not account for

- **Found by:** A review of the recorded assumptions (a model).
- **How it showed:** A new venue traded within its hours, discarded those reports by a reset, and then logged on for the first time. That ended the gap `absent-`, and the fills were missing with no flag.
- **Cause:** `Coverage` took every first Logon for the start of the record.
- **Fix:** Under version 7 a first Logon opens `reset-` if the session is overdue.
- **Test:** `ProvedHoursTest.soIsOneThatDiscardsAReportFromBeforeTheSessionsFirstLogon`. `VenueRun` now discards such reports too.
- **Cost:** A session that is added within its hours needs one dismissal. So does one whose timely first Logon a stalled shard hears of late.
- **Tried:** Flagging every reset of a session with `hours = "none"` ended that loss too, in `ProvedHoursTest` and 4,000 seeds of `VenueRun`. It flagged every account in `DayIT`, whose venues have no hours and reset overnight, so it was not kept. The two send the same messages.
