# A cut-off site said that a newer instrument did not exist

- **Found by:** A tester of that day's fixes (a model).
- **How it showed:** Exposure, stress and what-if gave a plain 400 for an instrument that was saved and held.
- **Cause:** Only a missing account was softened while the node was out of touch.
- **Fix:** Whatever such a node holds against a question is 503, with the same words.
- **Test:** `EnvelopeTest.everyReadHasATokenThatCoversItAndIsMarkedOnceItsShardIsOutOfTouch`.
