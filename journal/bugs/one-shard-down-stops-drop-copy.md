# One shard's outage stopped a drop copy's fills for the others

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** With shard 2 down, shard 1 got about 90 of 401 fills.
- **Cause:** Batches gave up their room in order, and only 128 could be in flight.
- **Fix:** A batch gives up its room when its attempt ends, or after 2 s. What is unsaved waits, up to 48 MiB, and goes again in full batches.
- **Test:** `PipelineTest.batchesThatAShardLeavesUnansweredHoldUpNoLaterOnes`.
- **What failed:** A line for each shard was not built: a message's shard is known only once it is read, and reading may ask any shard. So a report
  that needs a look-up at the dead shard, such as a bust, still holds up the session until that is back, and past 48 MiB it stops. Its gap is open
  throughout.
- **Cost:** Up to 48 MiB of heap for each session, in an outage.
