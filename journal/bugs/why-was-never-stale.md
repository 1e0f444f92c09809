# `why` and `activity` were never stale

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** With the feed dead for 3 s, `why` gave the present figures with `"stale": false`.
- **Cause:** Their results hold no answer, and the envelope was fresh unless a shard was behind.
- **Fix:** `Seen.staleReasons` gives both the reason `past`, for Java, HTTP and the commands. See [the design](../flags-of-queries.md).
- **Test:** `QueryFlagsTest.whateverIsReplayedIsStale`.
- **Cost:** None.
