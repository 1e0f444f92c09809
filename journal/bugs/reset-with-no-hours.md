# A reset discarded fills with no flag if the session had no hours, or had never logged on

- **Found by:** A review of the recorded assumptions (a model).
- **How it showed:** A venue with `hours = "none"` logged out, queued a fill and began a new sequence. So did one whose first Logon came after hours of absence, which ended the gap `absent-`. The fill was missing with no flag.
- **Cause:** `Attendance` took "never due" for "never trades", and `Coverage` took every first Logon for the start of the record.
- **Fix:** Under version 7 a session with no hours may trade at any time, so any break in its sequence opens `reset-`. So does a first Logon while the session is overdue.
- **Test:** `ProvedHoursTest.soIsAResetThatDiscardsAReportOfASessionWithNoHours` and `soIsOneThatDiscardsAReportFromBeforeTheSessionsFirstLogon`. `VenueRun` now discards reports of sessions with no hours too.
- **Cost:** A venue with no hours needs a dismissal after each reset, and after each Logout if it does not resend. A session that is added within its hours needs one, and so does one whose timely first Logon a stalled shard hears of late. `DayIT`'s venues reset overnight, so they now state hours, as do those of a benchmark cluster that takes several runs.
- **Still open:** A first Logon that is not overdue is believed, since otherwise every new session would flag the firm. So are the declared hours. With `none`, a report is not due until its venue logs on, as an idle venue and a failed one send the same nothing.
