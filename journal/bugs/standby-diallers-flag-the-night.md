# Several nodes that dialled a mute port flagged every account

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** Over half of the night's answers were flagged, after a clean Logout.
- **Cause:** A connection that awaited its Logon held a lease only if it was the only one.
- **Fix:** It does not count at all while its node goes on reporting it.
- **Test:** `SessionsTest.nodesThatAreOnlyDiallingFlagNobody`.
- **Cost:** Nothing.
