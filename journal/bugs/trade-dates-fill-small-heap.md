# A week of trade dates filled a small heap

- **Found by** a tester of the core (a model).
- **How it showed.** With 512 MiB and a million executions a date, a shard of two accounts refused all fills on its seventh date.
- **Cause.** Each kept date held its tables at their largest, and one filter took 64 MiB in any heap.
- **Fix.** A date's tables shrink when a later date begins, and the filter takes at most one part in 32 of the heap.
- **Test.** `IdentityStoreTest.aLogGivesUpItsSpareRoomWhenALaterOneBeginsAndStillAnswers`.
- **Cost.** With under 2 GiB of heap, more new ids that do not rise are looked for in the files.
