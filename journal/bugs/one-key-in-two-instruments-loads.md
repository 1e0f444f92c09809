# A file with one key in two instruments was loaded in part

- **Found by:** a tester of the back office's files (a model).
- **How it shows:** Two `executions` rows with the same first five columns and different instruments do not refuse their file. The first is booked, and the second is a flagged `conflict`.
- **Cause:** `RowKey.text` has the instrument, as a spread's legs may share an ExecID. The file's check can't tell whether the shard knows them as legs.
- **Fix:** The file is refused unless `--legs-share-ids` says that they are legs. Sound files of such legs now need that option.
- **Test:** `UnclearFilesTest.legsOnOneSideMayShareTheirSummarysExecId`.
