# After an outage a capture's restatement was read first

- **Found by:** a second tester of the clients and connectors (a model).
- **How it showed:** Both were booked: 200 for 100, unflagged.
- **Cause:** That of [the bust that was read first](outage-plans-bust-first.md).
- **Fix:** The same.
- **Test:** `PipelineTest.noBatchIsReadBeforeOneWhoseLookUpFailed`.
- **Cost:** Nothing.
