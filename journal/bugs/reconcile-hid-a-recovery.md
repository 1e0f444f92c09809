# A reconciliation did not say that its shard was being recovered

- **Found by:** A tester of the desk's tools (a model), by reading.
- **How it showed:** Breaks that came from a recovery's lost fills looked like any others.
- **Cause:** `Reconciler` dropped the envelopes of its queries.
- **Fix:** Its result keeps them. The reply has `stale` and `reasons`, and the command prints them to standard error. See [the design](../flags-of-queries.md).
- **Test:** `DisasterIT`.
- **Cost:** None.
