# Two restored backups outvoted the current disk

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** 90 of 100 acknowledged fills were gone, with no flag and no wait.
- **Cause:** nothing told a backup from a current folder.
- **Fix:** `backup` leaves a marker, and a folder with it starts as damaged. Two damaged disks elect nobody. The marker goes once the journal has that mark.
- **Test:** `BackupTest.aRestoredFolderIsDamagedUntilItsNodeHasRecordedThat`.
- **Tried and dropped:** a marker that names the journal's end, and is spent once the journal is longer. A clean stop lengthens the journal without recording anything.
- **Cost:** a shard with two restored nodes waits for an operator. Backups by 0.4.0 and copies by other tools have no marker, and are [found in other ways](unmarked-copies-lose-fills.md).
