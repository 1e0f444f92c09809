# A backup with a damaged file was reported as good

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** after a recovery from it no node served.
- **Cause:** the fill index and old segments of the journal were copied unread.
- **Fix:** the whole copy is read back. Only `lookup-*` files are left unchecked, as a node makes those again.
- **Test:** `BackupTest.aDamagedFileOfReportsIsNamed`, and the same for the journal.
- **Cost:** a backup is read once more.
