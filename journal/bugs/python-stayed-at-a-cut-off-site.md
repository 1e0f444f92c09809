# The Python client stayed at a cut-off site

- **Found by:** A tester of the client libraries (a model).
- **How it showed:** The stream told of a shortfall after 21 s, and reads stayed stale, although two sites served.
- **Cause:** The client left a node only after an error or silence.
- **Fix:** After `out_of_touch` or `shard_silent` it asks that node's `/readyz`, and leaves if the node is not ready and another site may be. A call keeps the stale reply as a last resort.
- **Test:** `test_sites.py`, which failed without the fix.
- **Cost:** One more request for each such reply.
- **Not chosen:** Leaving for the reason alone. While a whole shard is down, every list would then be asked of all three sites.
