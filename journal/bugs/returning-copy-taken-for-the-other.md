# A second copy that reconnects is taken for the other copy

Open: two fixes were undone.

- **Found by:** a tester of the core (a model).
- **How it showed:** One of two copies lost its connection for a moment. It was asked for the whole day again, which flagged every account for seconds. If it had had no report, it was a loss until that was dismissed. No figure was wrong.
- **Cause:** A Logon went on from the connection whose numbers were nearest to its own, and the other copy's had moved on meanwhile.
- **Tried and dropped:** Going on from a connection that was cut at this node, if none has taken it up; and then, more narrowly, passing over only open ones at other nodes that have had a report. Both scripts passed with either. But with each, `AnyVenueTest` gave `reset-` to a well-behaved venue with one copy on seeds 1959 and 2561, which pass without it.
- **Left to try:** Giving `VenueRun` a second copy, and passing over only a connection that is still logged on.
- **Test:** `faults/fix/second_copy_returns_as_a_loss.py` and `second_copy_reads_the_day_again.py`. `TakingUpTest.aCopyThatReturnsGoesOnFromItsOwnConnectionUnlessThatWasTakenUp` is expected to fail.

**Since fixed:** each copy is now [a session of its own](../declared-sessions.md). `SecondCopyTest` has replaced the scripts and the expected failure.
