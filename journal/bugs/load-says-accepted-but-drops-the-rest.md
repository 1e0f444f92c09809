# A load said that its input was accepted after sending only part of the file

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** With shard 2 down, `load schedules` sent one schedule and `load span` four parts. Both said that the input was accepted, and accounts kept their old requirements.
- **Cause:** Each stopped at its first failed call, and gave that call's message for the whole file. The gateway's route for schedules did the same.
- **Fix:** Schedules go in as few calls as fit, which is one for up to 256 schedules of 20,000 rows in all. A SPAN file's parts before the last go on without a shard that does not answer.
  If a failure still leaves something unsent, the message says so.
- **Rejected:** Going on after each failed call would wait one timeout for every four parts. Never waiting for the other shards would leave the last call to wait for the whole file.
- **Test:** `FirmOrderTest.wholeFilesThatAreLoadedWhileAShardIsDownReachIt`.
- **Cost:** Shard 1's outbox holds the whole file until the other shard returns.
