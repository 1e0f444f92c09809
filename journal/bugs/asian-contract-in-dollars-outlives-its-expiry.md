# An Asian contract in dollars counted as live after it had expired

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** With no `expires_at`, it was unflagged until 06:00 UTC on the next day.
- **Cause:** Any contract in USD was taken for an American one.
- **Fix:** Only an option on a stock, or one with an OSI symbol, is. Any other is flagged on its last day while its price is over 30 minutes old. The first attempt flagged it all day, which `DayIT` showed to be an ordinary day's flag. Those 30 minutes are still unflagged. See [the design](../values-in-time.md).
- **Test:** `TimesOfExpiryTest.aFutureWithNoTimeIsFlaggedOnItsLastDayUntilItStatesOne`.
- **Cost:** A quiet US future needs `expires_at` too. Contracts on their last day are looked at once a minute.
