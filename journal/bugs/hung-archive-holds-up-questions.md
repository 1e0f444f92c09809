# An archive that hung held up a reshard, and every slow question

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** With the archive's mount hung, `reshard` succeeded and the new shard never got its accounts.
- **Cause:** Copying to the archive had a thread of its own, but reading it did not. A scrape's look at how far the history goes blocked the thread that also serves a fork's files, statements, stresses and lists of doubts.
- **Fix:** A node reads its archive through `WatchedDisk`. A call fails after 5 s, and later ones fail at once until it ends, so the node answers from its own folder, as it did for an archive that fails. Moving the fork's files to another thread would have left the other questions hanging.
- **Test:** `ArchiveIT.anArchiveThatHangsHoldsUpNoQuestionThatCanDoWithoutIt`.
- **Cost:** A hand-over and a copy for each read of the archive. A page of a mapped file of identities that hangs in the middle of a replay is not watched.
