# A node whose journal had been deleted went on counting as a copy

- **Found by** a tester of the public interfaces (a model).
- **How it showed.** With the third site dark, 100 fills were acknowledged that only one disk had.
- **Cause.** An open file takes writes and syncs after it has lost its name.
- **Fix.** After each sync the node checks that the segment still has its name, and stops if not.
- **Test.** `StepAsideTest.aNodeWhoseJournalIsDeletedAcknowledgesNothingMore`.
- **Cost.** One `stat` for each sync.
