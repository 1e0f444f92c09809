# Paging dropped doubtful accounts

- **Found by:** A tester of the clients (a model).
- **How it showed:** Following `next_offset` gave 100 of 150.
- **Cause:** It looked only at the accounts in shortfall.
- **Fix:** It is given while either list has more.
- **Test:** `EnvelopeTest.pagesGoOnWhileEitherListHasMoreAndAListIsAgedOnlyByFeedsThatAreUsed`.
- **Cost:** Nothing that was measured.
