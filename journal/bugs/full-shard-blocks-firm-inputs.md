# One new instrument kept every later firm-wide input from a full shard

- **Found by** a tester of the core and the record (a model).
- **How it showed.** A full shard other than 1 then took no override, split, expiry or token, nor the closing of a source that would have freed room.
- **Cause.** It refused a batch that shard 1 had accepted, and carried batches are taken in order.
- **Fix.** It takes whatever shard 1 has accepted, out of its reserve, until two thirds of the heap's reserve have gone.
- **Test.** `ShardRoomTest.aFullShardTakesWhatShardOneHasAcceptedSoThatNothingWaitsBehindIt`.
- **Cost.** Loads of new instruments can use a full shard's reserve. Past two thirds of it they block the queue as before, until the node has a larger heap.
