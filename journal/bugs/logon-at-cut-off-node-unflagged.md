# A cut-off node dialled the venue, and no other site knew

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The other sites gave 100 for 1,000, unflagged.
- **Cause:** The Logon went out before it was saved.
- **Fix:** The engine's Logon is held until the shards have it. See [the design](../session-progress.md).
- **Test:** `OutageTest.fillsThatAreUnsavedAtAResetAreBookedOrElseTheirLossIsTold`, `SessionsTest.aLogonStartsALeaseUnlessItIsAbandoned`.
- **Cost:** That of the design.
