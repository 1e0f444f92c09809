# A cut-off site answered for a time that it never saw

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** For a time when an account was 20,000 short, it gave an excess of 30,000, marked only `past`.
- **Cause:** A node took its own latest position for any later time, and the envelope's reasons were dropped from a reply that was stale already.
- **Fix:** A node confirms with the leader before it answers for a time after its latest position, and otherwise gives 503. So a follower that merely lags is covered too. Every reply gets the envelope's reasons.
- **Test:** `EnvelopeTest.everyReadHasATokenThatCoversItAndIsMarkedOnceItsShardIsOutOfTouch`.
- **Cost:** One more round trip to the leader for such a time.
