# Two legs on one side refused the day's file

- **Found by:** a tester of clients (a model).
- **How it showed:** A straddle's legs under their summary's ExecID refused a whole file of `executions`, though the shard took both for duplicates.
- **Cause:** The file's own check of repeated keys knew nothing of spreads.
- **Fix:** Executions that differ in their instrument are left to the shard.
- **Test:** `UnclearFilesTest.legsOnOneSideMayShareTheirSummarysExecId`.
- **Cost:** If two such rows are no spread that FIX has booked, the file now loads, and one of them is a `conflict`, which flags its account.
