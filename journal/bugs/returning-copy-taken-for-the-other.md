# A second copy that reconnected was taken for the other copy

- **Found by:** a tester of the core (a model).
- **How it showed:** One of two copies lost its connection for a moment. It was asked for the whole day again, which flagged every account for seconds. If it had had no report, it was a loss until that was dismissed. No figure was wrong.
- **Cause:** A Logon went on from the connection whose numbers were nearest to its own, and the other copy's had moved on meanwhile.
- **Fix:** If a connection was cut at this node, and none has taken it up, open ones at other nodes that have had a report are passed over.
- **Test:** `TakingUpTest.aCopyThatReturnsGoesOnFromItsOwnConnectionUnlessThatWasTakenUp`, which failed without the fix.
- **Tried and dropped:** Putting the connection that was cut here before all others. `AnyVenueTest` then flagged a well-behaved venue on seed 2561.
- **Left:** A copy that returns at another node can still be taken for the other.
