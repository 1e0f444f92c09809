# A node with a long journal ran out of memory at every start

- **Found by** a tester of the core (a model).
- **How it showed.** A node of 512 MiB had journaled 270 MiB that it had not applied, and was restarted.
- **Cause.** The start kept every entry in a list while it copied them into the log.
- **Fix.** Each entry is let go as it is copied, and [such a journal no longer builds up](catch-up-fills-heap.md).
- **Test.** `StepAsideTest.aFollowerThatAppliesNothingKeepsOnlySoMuchOfTheLog`, and `LogFoldTest.aStartKeepsNoEntryTwice`.
- **Cost.** None.
