# Positions that came again without their cut-off raised a false flag

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** Every row was a `duplicate`, and a fill of an hour ago then flagged `undated_opening`.
- **Cause:** The notice that undated rows follow counted whatever became of them. Only an account's worker knows that, and the flag is raised on another thread.
- **Fix:** The shard keeps a fingerprint of each row that came with a cut-off, until the account's first statement is booked. A row with no cut-off that it knows changes nothing.
- **What failed:** The first fix compared the sums of two files' fingerprints, to save room. It knew only a whole copy of the last file, so an opening of two files, a part of one, and rows that had had a split or a dividend since
  were still flagged. A tester of options (a model) found the first. A retraction by the sender is unsafe, as its own resent row is a duplicate too.
  The second went by a row's spelling, so a tester of that change (a model) got the flag with a stock's new symbol. It now goes by the instrument, or else the spelling.
- **Test:** `RepeatedOpeningTest`.
- **Cost:** 8 bytes in a snapshot and about 10 of heap for each such position, until `reconcile --apply`: 72 and 90 MB for the benchmark's 9 million, by calculation.
- **Limit:** Version 4 kept no fingerprints, so rows that it opened count as new when they come without their cut-off.
