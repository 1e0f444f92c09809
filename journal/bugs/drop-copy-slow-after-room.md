# A drop copy took 19 s to catch up after 5 s of full disks

- **Found by:** a second tester of the clients and connectors (a model).
- **How it showed:** Its accounts lacked their fills, flagged, long after other fills were saved again.
- **Cause:** Failed batches went again one at a time, each after 200 ms.
- **Fix:** They go again together, and the first retry is at once.
- **Test:** `PipelineTest.failedBatchesGoAgainTogether`.
- **Cost:** Nothing.
