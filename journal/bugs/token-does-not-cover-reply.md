# A reply's token did not cover it

- **Found by:** A tester of the clients (a model).
- **How it showed:** After `activity` showed 300 shares, its token let another site show 100. The recorder showed it in every run.
- **Cause:** A result with no tag gave the caller's token back.
- **Fix:** The token is made from the envelope's tag. See [the design](../one-envelope.md).
- **Test:** `EnvelopeTest.everyReadHasATokenThatCoversItAndIsMarkedOnceItsShardIsOutOfTouch`.
- **What failed:** `ReadTest` took a question about the past for one that never moves the token. It now asks with stale-ok, where that still holds.
- **Cost:** Nothing that was measured.
