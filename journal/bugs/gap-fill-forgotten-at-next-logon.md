# An unproven GapFill was forgotten at the next Logon

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A venue that keeps nothing skipped 900 shares, and logged on again before its next report. Nobody was flagged. `AnyVenueTest` then showed the same after a Logout.
- **Cause:** Only the connection's memory knew that the next report was to be asked for again, and only after a lost connection.
- **Fix:** The bookmark carries the first skipped number, after any absence.
- **Test:** `AnyVenueTest.anUnrulyVenueLeavesEveryAccountExactOrFlagged`.
