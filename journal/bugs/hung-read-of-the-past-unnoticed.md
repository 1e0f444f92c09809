# A hung read of the past was not noticed

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** One `?at=` met a segment whose reads hung. Doubts, stresses and statements at that node never ended, while it was ready and led.
- **Cause.** Replays opened the data folder anew, so the node did not know of their reads.
- **Fix.** They read through a view of the node's own folder. Each read is timed by itself, so a long replay is no hang.
- **Test.** `DataFoldersTest.aFolderKnowsOfTheReadsOfItsPast`.
- **Cost.** None.
