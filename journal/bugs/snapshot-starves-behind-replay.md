# A restarted node's snapshot starved behind its replay

- **Found by** the project's own records.
- **How it showed.** A node that was restarted often wrote no snapshot for minutes, and replayed more each time.
- **Cause.** Each of a snapshot's slices waited for all of the replay that was queued, which was one part in 512 of the heap.
- **Fix.** While a replica that does not answer writes a snapshot, it queues only 64 KiB of replay.
- **Test.** `StepAsideTest.aSnapshotIsWrittenInTheMiddleOfALongReplay`.
- **What failed.** I weighed stopping the replay for each snapshot. At the peak a node might then never catch up. With 256 KiB the snapshot still took over half of the test's replay, and the test failed once the state had more sections.
- **Cost.** A replay is somewhat slower while a snapshot is written. I did not measure this at full size.
