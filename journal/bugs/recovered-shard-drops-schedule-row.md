# A recovered shard lost a renamed stock's schedule row

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** The schedules were sent again before the change of symbol. The shard then asked 30,000 where shard 1 asked 90,000.
- **Cause:** The row stayed with the id of the name that was still undefined.
- **Fix:** It moves with the name, as for [an alias](alias-drops-schedule-row.md). See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.theRowOfAClassFollowsAnAlias`.
- **Cost:** None.
