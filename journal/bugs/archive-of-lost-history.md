# An archive answered from a history that a recovery had lost

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** `?at=` and `recompute --archive` gave an equity of 6,000,000 for a tag at which the cluster had said 1,000,000.
- **Cause:** a replay started from the nearest snapshot of any run.
- **Fix:** a run speaks only for the time before the next run's first snapshot, and only if both have been through the same [recoveries](recovery-is-silent.md).
- **Test:** `LostHistoryTest`.
- **Tried and dropped:** comparing terms, which a recovery uses again; and trusting only runs whose files join, which gives up the archive of every replaced machine.
- **Cost:** a node that was emptied in a recovery no longer answers from its older runs. A recovery under 0.4.0 left no trace, so there only the first rule holds.
