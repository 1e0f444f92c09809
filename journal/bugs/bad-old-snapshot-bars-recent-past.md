# One damaged old snapshot ended every question by time

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** With one bad bit in the oldest archived snapshot, `?at=` gave 404 at that node, even for two seconds ago.
- **Cause.** A time is found by reading the start of every snapshot, and damage to any ended the search.
- **Fix.** A damaged snapshot is passed over, as a replay does. So it is for the time at which history starts.
- **Test.** `AuditTest.aDamagedSnapshotBarsNoQuestionByTime`.
- **Cost.** A time just after that snapshot takes a longer replay. The file is not mended.
