# An Asian contract in dollars counted as live after it had expired

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** With no `expires_at`, it was unflagged until 06:00 UTC on the next day.
- **Cause:** Any contract in USD was taken for an American one.
- **Fix:** Only an option on a stock, or one with an OSI symbol, is. Any other is flagged on its last day until it states `expires_at`. See [the design](../values-in-time.md).
- **Test:** `TimesOfExpiryTest.aFutureWithNoTimeIsFlaggedOnItsLastDayUntilItStatesOne`.
- **Cost:** US futures need `expires_at` too, as nothing else shows where they trade.
