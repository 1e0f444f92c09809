# A cut-off site gave positions, cash and suspense with no stale mark

- **Found by:** A tester of the clients (a model).
- **How it showed:** With stale-ok, exports, suspense and activity were out of date and said nothing.
- **Cause:** Only results with answers had a place for the mark.
- **Fix:** Every reply has the envelope. A node that is out of touch gives 503 in place of 404. See [the design](../one-envelope.md).
- **Test:** `EnvelopeTest.everyReadHasATokenThatCoversItAndIsMarkedOnceItsShardIsOutOfTouch`, over every route.
- **Cost:** A 404 for an account takes one more local query.
