# After a damaged snapshot, every question about the past replayed in full

- **Found by:** A developer (a model), reading for the cause of note 6 in [the recorded histories](../record-of-version-7.md).
- **Cause:** A waypoint names the snapshot that its replay began at, but was looked up by the nearest one that is listed. If that was damaged, the two never matched. Questions, statements and stresses share one thread, and a gateway takes four at once, so slow replays keep all of them out while exports work.
- **Fix:** `Playback` also takes a waypoint whose snapshot is the nearest intact one.
- **Test:** `AuditTest.theNextQuestionNearbyReplaysOnlyALittle`.
- **Cost:** Such a question still reads both snapshots.

That run had a rotten snapshot, and the symptom fits, but nothing proves that this was its cause. Reading found no loop without an end in a replay, and no path on which a query keeps its turn or a gateway its slot.
One more run with those disk faults, seed 710013 on three cores that were never idle, failed its wait after the first fault, and two checks about FIX sessions that had skipped a message. Its stacks showed all six history threads idle.

For note 9, each state that keeps a node stale after it has caught up was read: `WarmUp`, `LagWatch` and `SessionLagWatch`. Each ends within 10 s or on an answer from shard 1, so links that keep timing out would explain it. No other cause was found.
