# A time that two wrong clocks had skipped gave the wrong position

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** `--at` a true time at which two clocks were hours out gave the position before or after that whole stretch.
- **Cause:** The journal jumps over such a time, and a jump was taken for an idle shard.
- **Fix:** It is refused if the search has also met a step back, which only a wrong clock makes.
- **Test:** `AuditTest.aTimeThatWrongClocksPassedOverIsRefused`.
- **Cost:** A time at which the shard really was idle is refused too, if it is in the same stretch between snapshots.
- **Left then:** [a time that the journal passes twice](time-passed-twice.md).
