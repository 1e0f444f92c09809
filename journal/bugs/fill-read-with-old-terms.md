# A FIX fill just after a change of terms could be read with the old ones

- **Found by:** A reader of the project's own records (a model).
- **How it showed:** By reading, and in the test. It takes a node that has not yet applied a change that is acknowledged.
- **Cause:** To save a round trip, a session trusted its own node's replica, which may be 250 ms behind.
- **Fix:** A message is read only once the leader has confirmed the instruments, in a question that was asked after it came. One answer serves all that had gathered. The replica's shortcut and the second reading of rejected reports are gone.
- **Test:** `BookerTest.aReportIsReadWithTermsThatOnlyTheLeaderHasApplied`.
- **Cost:** Each FIX fill waits for one more confirmed read, which [an earlier estimate](../fix-speed.md) put at 35 ms at the far site. A session reads at most 8,192 messages for each.
