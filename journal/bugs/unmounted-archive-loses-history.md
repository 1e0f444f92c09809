# A node dropped history while its archive was not mounted

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** The node began a new archive under the mount point, and counted no failure. Once the true one was mounted, that stretch could not be recomputed.
- **Cause:** A folder with no identity file passed for a new archive, and the data folder did not record that it had had one.
- **Fix:** The data folder keeps an empty marker for each path at which it has had an archive, through rebuilds and backups. With that marker, a missing identity file is a failure of the archive.
  It is checked before and after each copy too, since a mount can go while the node runs.
- **What is left:** A data folder that has never opened its archive under this release can't tell an empty mount point from a new archive.
- **Test:** `LostHistoryTest.nothingIsDroppedWhileTheArchiveIsNotMounted`.
- **Cost:** To begin a new archive at the same path, an operator deletes the marker. The log names it.
