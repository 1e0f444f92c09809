# The Java stream gave a crossing as a change of a flag

- **Found by:** The developer who ordered the Python client's stream (a model), by reading.
- **How it showed:** A read hid an account's shortfall. The shortfall returned in the epoch in which its flag changed, and the subscriber got it only in `flagged()`.
- **Cause:** The node saw no crossing, and the client took its event as the end of their disagreement.
- **Fix:** `ClusterStream` lists such an answer by what the subscriber last heard.
- **Test:** The node's `StreamTest.soIsOneThatReturnsWithAChangeOfItsFlag`, which failed without the fix.
- **Cost:** Three small lists for each event, in the client.
