# A shard that was down at a Logon never heard of the session

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** Its account lacked 900 shares, unflagged, after the session's node had died.
- **Cause:** Only that node's memory owed the shard the news.
- **Fix:** Each node compares its shard's connections with the others' every second, and passes on what it lacks (`Hearsay`). A node that finds a new
  numbering tells of the loss itself if some shard may not know the old one.
- **Test:** `ShardsTest.aShardThatMissedALogonHearsOfItFromTheOthers`.
- **What failed:** Refusing the Logon would leave the live shards without the venue's fills, and unflagged. A firm-wide input can't be saved while
  shard 1 is the one that is down.
- **Cost:** With several shards, each node asks each shard once a second for each session. The shard that returns is unflagged for 2 or 3 s.
- **Open:** A tester's recorder met that cost, and `faults/fix/returning_shard_misses_a_logon.py` shows it: 100,000 for 110,000, fresh, for a quarter of a second. A returning shard could flag its answers until it has compared its sessions once. That was not tried.

**Since fixed:** [the returning shard is stale meanwhile](../declared-sessions.md). `ShardsTest` has replaced the script.
