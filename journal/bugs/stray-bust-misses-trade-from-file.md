# A bust with no account flagged nobody if its trade then came by another route

- **Found by:** A tester of the FIX fixes (a model).
- **How it showed:** The trade was loaded from a file, and its account held 900 busted shares with no flag. So it was after a restart or a move of the session.
- **Cause:** Only the session's memory had the bust.
- **Fix:** The session sends every shard a `StrayAmendment`, and only then searches for the trade. A shard keeps the latest 10,000 names in `Strays`, and flags whoever is given one.
- **Test:** `BookerTest.aStrayBustFlagsTheAccountThatGetsItsTradeByAnyRoute`. That class's cases now have a source each, as they use the same ExecIDs and one cluster.
- **Tried and dropped:** On paper only: a search by each shard as it applies the input. It goes through all of a source's accounts, at every replica and in every replay.
- **Cost:** A bust or correction that comes before its trade holds up its session for one firm-wide input.
