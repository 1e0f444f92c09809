# A replaced node said that its history was whole

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** `history_whole` was 1 at a node that refused questions from before its peer's snapshot.
- **Cause:** The gauges asked only whether the first segment was there.
- **Fix:** They measure from the newest gap.
- **Test:** `AuditTest.historyReachesBackOnlyToItsNewestGap`.
- **Cost:** `ShortfallHistoryShort` now fires at such a node until its history has grown.
