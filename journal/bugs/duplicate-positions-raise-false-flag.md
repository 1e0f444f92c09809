# Positions that came again without their cut-off raised a false flag

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** Every row was a `duplicate`, and a fill of an hour ago then flagged `undated_opening`.
- **Cause:** The notice that undated rows follow counted whatever became of them. Only an account's worker knows that, and the flag is raised on another thread.
- **Fix:** The shard sums the fingerprints of the rows that had the cut-off, and of those that lack it. Equal sums mean the same rows, so the opening stays dated. A retraction by the sender is unsafe, as its own resent row is a duplicate too. A set of all opened holdings would be exact, but would keep a second copy of the book for this alone.
- **Test:** `RepeatedOpeningTest`.
- **Cost:** 17 bytes for each account in a snapshot.
- **Still open:** Only a part of an account's rows, or rows in an instrument that has had a split or dividend since the cut-off, still lead to the flag. Loading them with `--as-of` ends it. `RepeatedOpeningTest.aPartOfTheRowsLeavesItDated` is expected to fail.
