# Ending an opening ended the flag of its unbooked row

- **Found by:** A tester of the back office (a model).
- **How it showed:** A short position was a conflict, and a later `--complete` ended the flag. Equity was 258,000 for 58,000.
- **Cause:** Only the command that had sent the row remembered it.
- **Fix:** The shard flags the row itself. A conflict that only the account's book can find is noted there, as `unbooked_opening`. See [ends of doubts](../ends-of-doubts.md).
- **Test:** `EndsOfDoubtsTest.aPositionThatConflictsWithAFillOutlastsTheEndOfItsOpening` and the two after it.
- **Cost:** Each position of an opening that has not ended takes three small objects, and is not prefetched. This was not timed.
