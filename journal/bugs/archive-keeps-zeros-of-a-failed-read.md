# The archive kept the zeros of a failed read

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** For some seconds reads of a sound segment gave EIO. It was archived as zeros, with no failure counted, and the original was dropped.
- **Cause.** A bad sector reads as zeros, so that checksums find it. A copy to the archive checks none.
- **Fix.** Segments, snapshots and files of reports are copied through a view in which such a read fails. That counts as a failure of the archive, and the file stays. Only a disk that nears its reserve copies what it can read, so that a lasting bad sector does not stop the node.
- **Test.** `HistoryTest.aFileThatCannotBeReadForAWhileIsArchivedWhenItCan`, and the one after it.
- **Cost.** After a lasting bad sector, history grows past `history_mib` until the disk nears its reserve, and `ShortfallArchiveStuck` fires meanwhile.
