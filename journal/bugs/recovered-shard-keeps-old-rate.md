# A recovered shard never got back a rate from a superseded row

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** A file raised `long_rate`, and a later edit changed `short_rate`. Both were loaded again after shard 2's recovery, and it still charged half of what shard 1 did, with no flag.
- **Cause:** At shard 1 the row differed only in its superseded column, so the whole row was refused and nothing was carried. A row whose figures were withheld across a split had the same fault.
- **Fix:** The columns that still stand are applied and carried as a duplicate is. The sender hears what it did before.
- **Test:** `RecoveredShardTest.aRateComesBackWithARowThatIsSupersededInAnotherColumn`, which shows the disagreement under version 6.
- **Cost:** Such a row waits for every shard, as a duplicate does.
