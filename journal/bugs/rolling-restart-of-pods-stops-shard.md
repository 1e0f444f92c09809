# A rolling restart stopped a shard whose nodes changed address

- **Found by:** A tester of deployments (a model).
- **How it showed:** A node was ready while it reached one peer only through the other. That one was restarted next, and no fill was saved for 22 s.
- **Cause:** The JDK kept the old address for 30 s, and readiness ignored the detour.
- **Fix:** Addresses are kept for a second. In its first minute a node is not ready while it has reached a peer only by a detour.
- **Test:** `CutLinkTest.aNodeThatHasOnlyEverReachedAPeerByADetourIsNotReady`.
- **Cost:** A node that starts during a link's outage is ready a minute later.
