# An export of positions ended the node

- **Found by:** A tester of the HTTP API under load (a model).
- **How it showed:** One export of 3 million positions ran the heap out.
- **Cause:** The iterator of a sorted stream makes every row before it gives the first.
- **Fix:** `Json.array` pushes rows to the writer.
- **Test:** `LongRepliesTest.theRowsOfAnExportAreMadeAsTheyAreWrittenThoughItsAccountsAreSorted`.
- **Cost:** Nothing that was measured.
