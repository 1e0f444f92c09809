# An evening's trade was booked under two trade dates

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** 200 for 100, unflagged.
- **Cause:** The date is part of the identity, and is guessed when a report has none.
- **Fix:** A new execution is compared with the same ExecID, account and side on the kept dates near its time. The same time and content make it a
  duplicate.
- **Test:** `BookerTest.anEveningTradeIsBookedOnceUnderEitherDate`.
- **What failed:** Looking only when the date and time disagree misses the order in which the dated report comes first.
- **Cost:** One more probe of the store for each such date: yesterday's before noon UTC, and a later one once it is open.
