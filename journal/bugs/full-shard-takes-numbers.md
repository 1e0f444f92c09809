# A full shard ran out of memory on another shard's numbers

- **Found by:** a tester of the core (a model).
- **How it showed:** With shard 2 full, 1.9 million scattered numbers saved in shard 1 ended all three of its nodes, and again at each start.
- **Cause:** The exchange of numbers, new in this release, passed the check of room as if it took none.
- **Fix:** A full shard refuses messages that hold numbers. Their sender keeps them, as for a shard that is down.
- **Test:** `ShardRoomTest.aFullShardTakesNoMoreOfAnothersNumbers`.
- **Cost:** The other shards keep about 6 bytes for each number until it has room.
