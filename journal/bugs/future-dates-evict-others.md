# One sender's future dates dropped everybody's recent ones

- **Found by** a tester of stress and bad input (a model).
- **Showed as:** four executions dated ahead made the shard refuse another source's bust of a trade of three days ago.
- **Cause:** dates that were still ahead counted among the seven.
- **Fix:** a date counts only once the journal entry's time has reached it. So the last seven days are always kept.
- **Test:** `KeptDatesTest.aDateThatIsStillAheadDropsNoneUntilItHasCome`.
- **Tried and dropped:** counting dates for each source. A log holds all sources of a date and is dropped whole, and a source that is named for its day would never drop any.
- **Cost:** a shard can hold eleven dates for a while.
