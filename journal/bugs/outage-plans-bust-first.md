# After an outage a bust was read before its trade

- **Found by:** a second tester of the clients and connectors (a model).
- **How it showed:** A site was cut off for 13 s. A bust of today's 900 undid yesterday's 100, unflagged.
- **Cause:** A batch whose look-up timed out was put aside, and later batches were read before its retry.
- **Fix:** The sending thread tries such a batch until it has been read.
- **Test:** `PipelineTest.noBatchIsReadBeforeOneWhoseLookUpFailed`.
- **Cost:** A look-up in a shard that is down holds up the whole session, which is flagged meanwhile.
