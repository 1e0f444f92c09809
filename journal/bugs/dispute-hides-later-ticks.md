# After a dispute, a copy ignored the later ticks of that time

- **Found by:** `AnyCopyTest`, run on thousands of seeds by the developer of the price desk (a model).
- **How it showed:** A price of a feed with whole seconds stayed fresh while the copy had later ones for the same second.
- **Cause:** A dispute knew only a date of the time, some nanoseconds after it, and stored that as the source time. Later ticks then looked older.
- **Fix:** `FeedTicks.follow` keeps the copy's own source time.
- **Test:** `AnyCopyTest.soItIsWithWholeSecondsAndHandlersThatConflateWithoutDating`.
- **Cost:** None.
