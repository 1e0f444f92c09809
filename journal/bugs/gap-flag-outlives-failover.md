# A node's gap outlived the session's move

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** Accounts stayed flagged by `VENUE@a1` after b1 had caught up, and again after a1 restarted. `check` hid this by dismissing such
  gaps.
- **Cause:** `GapWatch` kept a gap for each node, which only that node ended.
- **Fix:** The session has one gap, which the shard opens and ends. `GapWatch` and the dismissal in `check` are gone. See [the
  design](../session-progress.md).
- **Test:** `FailoverTest.anotherNodeAsksOnlyForWhatIsNotSavedAndItsCatchingUpEndsTheGap`.
- **Cost:** That of the design.
