# Reports behind an unanswered Logon were dropped

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** A venue wrote a Logon and a fill, and the connection ended before the answer. The fill was missing with no flag.
- **Cause:** `Handshake.abandon` dropped what it held, and told the shards that there had been no session.
- **Fix:** The reports are booked, and the connection ends as dropped. So does one whose Logon's number shows messages that no shard awaits.
- **Test:** `ProvedHoursTest.aReportBehindALogonThatIsNeverAnsweredIsBookedAndItsSequenceMustGoOn`.
- **Cost:** A venue that hangs up without waiting for its Logout's answer is flagged, as it is after an answered Logon.
