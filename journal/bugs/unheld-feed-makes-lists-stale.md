# A feed that nobody depends on made every list stale

- **Found by:** A tester of prices (a model).
- **How it showed:** One unheld instrument on a dead feed made lists and heartbeats stale for good.
- **Cause:** They were aged by every feed that an instrument names.
- **Fix:** Each worker counts the accounts that use each feed, and a list or sweep reports the feeds in use.
- **Test:** `EnvelopeTest.pagesGoOnWhileEitherListHasMoreAndAListIsAgedOnlyByFeedsThatAreUsed`.
- **Cost:** One counter changes when an account begins or ceases to use a feed.
