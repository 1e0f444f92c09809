# One full heap made all three nodes refuse fills

- **Found by** the project's own records, and shown by a tester of stress (a model).
- **How it showed.** Two nodes had 2 GiB and the third 512 MiB. Once that was full, no site took a fill.
- **Cause.** Any full heap was taken for a full shard.
- **Fix.** The shard goes on while two have room. The full node works on until a quarter of its reserve has gone, then applies and takes nothing, gives up leading, and says why.
- **Test.** `ShardRoomTest.oneFullHeapIsOneFailedNodeWhichPausesBeforeItRunsOut`, `StepAsideTest.aLeaderWhoseHeapAloneIsFullStepsAsideAndTakesInNothingMore`. `RandomFaultsTest` fills heaps at random.
- **What failed.** I weighed pausing as soon as the heap is full. Equal heaps fill a moment apart, so the first would have stopped answering for nothing.
- **Cost.** The site of a node that has stepped aside answers stale, where it used to answer fresh while nobody could trade.
