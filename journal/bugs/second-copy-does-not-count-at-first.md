# A second copy does not count for its first second

Open.

- **Found by:** a tester of the core (a model).
- **How it showed:** Two copies logged on together, and one's node was paused half a second later. Every account was flagged, though the other was sound. No figure was wrong.
- **Cause:** Only the older connection counts, until a probe of it that is later than the other's Logon is journaled. That is its second probe, a second later.
- **Tried and dropped:** The tester probed every 100 ms in a connection's first 2 s, and the script passed. But that shifts the timing of `AnyVenueTest`'s pinned seeds, and three failed, one by losing a bust with no flag. It also only narrows the window: a node that dies just after both Logons looks like a venue that has begun anew.
- **Test:** `faults/fix/second_copy_does_not_count_at_first.py`, which shows it only sometimes.

**Since fixed:** each copy is now [a session of its own](../declared-sessions.md). `SecondCopyTest` has replaced the scripts. Two of its tests are expected to fail: a copy whose node dies just after both Logons opens its own gap, although the other has brought every report.
