# A full shard ran out of memory on another shard's numbers

- **Found by:** a tester of the core (a model).
- **How it showed:** With shard 2 full, 1.9 million scattered numbers saved in shard 1 ended all three of its nodes, and again at each start.
- **Cause:** The exchange of numbers, new in this release, passed the check of room as if it took none.
- **Fix:** A full shard refuses messages that hold numbers. Their sender keeps them, as for a shard that is down.
- **Test:** `ShardRoomTest.aFullShardTakesNoMoreOfAnothersNumbers`.
- **Cost:** The other shards keep about 6 bytes for each number until it has room.

## The fix kept a shard full for good

- **Found by:** a tester of the core (a model).
- **How it showed:** Shard 1 filled its heap with the numbers that it kept while shard 2 was down. Shard 2 returned and saved one fill, and shard 1 never took a fill again.
- **Cause:** Shard 2 says how far it has heard only in the message that has all its own numbers, which the full shard refused.
- **Fix:** A full shard takes the messages of a shard for which it keeps 262,144 numbers or more, until two thirds of its reserve are gone.
- **Test:** `ShardRoomTest.butItDoesFromAShardForWhichItKeepsABacklogUntilThatIsHeard`.
- **Wrong way:** Sending the acknowledgement alone. A shard needs its rows until it has seen all that the other saved before it heard them.
- **Cost:** The other's backlog can take up the reserve. If it takes that much, the shard needs a larger heap.
