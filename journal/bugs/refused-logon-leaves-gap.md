# A Logon that the venue refused left a gap for good

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** `VENUE@b1` stayed after the session had caught up at c1.
- **Cause:** The same gap for each node.
- **Fix:** The connection that catches up takes up the refused one too, as both have the same last report. See [the design](../session-progress.md).
- **Test:** `SessionsTest.silenceFlagsEveryAccountUntilTheSessionHasCaughtUpAnywhere`, and the test of [the gap that outlived a
  move](gap-flag-outlives-failover.md).
- **Cost:** That of the design.
