# A node that found its journal damaged stayed ready

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** A question about the past got 404, and the node logged and mended nothing until its next start.
- **Cause:** `PastQueries` told only the caller.
- **Fix:** The answer is 503, and the damage is logged and counted. If a start would meet it, the node is not ready, and starts again within its process once both peers can do without it. Older history is not mended, and nothing reads it unasked.
- **Test:** `StepAsideTest.aNodeWhoseReplayMeetsDamageMendsItsJournalOnceItsPeersCanDoWithoutIt`.
- **Cost:** Each new find reads the newest snapshot and the journal since.
