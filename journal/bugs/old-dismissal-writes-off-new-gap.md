# An old dismissal wrote off a gap in a later numbering

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** The node stopped asking, and the flag ended.
- **Cause:** The dismissal's number was kept for as long as the connection, and read at its next gap.
- **Fix:** The shard forgets it once nothing before it is missing, or the numbers have gone back.
- **Test:** `FailoverTest.aDismissalWritesOffNothingOfALaterNumbering`.
- **Cost:** Nothing.
