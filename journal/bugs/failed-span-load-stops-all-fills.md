# A SPAN file that did not fit the heap stopped every fill for good

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** The load failed partway. Every fill then got 503 until the nodes were restarted with a larger heap.
- **Cause:** The parts that had arrived stayed until another file began, and a full shard refused that too.
- **Fix:** A load that fails sends the empty start of a file that never goes on, which drops those parts, and a full shard takes that. If the sender has died, the next load fails at once and does the same.
- **Rejected:** Judging the room at the first part needs an estimate against a heap that counts garbage, and would refuse files that fit. Dropping parts after a time would drop them in a shard that was merely down.
- **Test:** `ShardRoomTest.aFullShardLetsASpanLoadBeAbandoned`, `SpanFilesTest.anAbandonedLoadKeepsNoPartsAndCanBeMadeAgain` and `SpanUploadTest`.
- **Cost:** None. Fills are still refused for some seconds, until the heap has been measured again.
