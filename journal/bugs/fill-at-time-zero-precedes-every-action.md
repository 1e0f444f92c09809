# A fill with the time 0 was put before every action

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** A live Java fill with its time unset was split again, and was paid old dividends.
- **Cause:** Zero was taken for the start of 1970.
- **Fix:** It is booked, and flags its account if its instrument has had an action, or gets a late one while the fill is among the shard's recent ones. Refusing it would have dropped a live trade. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aFillWithTheTimeZeroIsNotPlacedAgainstAnAction`.
- **Cost:** One comparison for each fill that misses the fast path, and one more search of recent fills for each late action.
