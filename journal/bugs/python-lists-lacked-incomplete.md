# The Python client left out a list's flag, and the age of a `get`

- **Found by:** The developer who checked the clients against the flags of queries (a model), by reading.
- **How it showed:** An `AnswerList` had no `incomplete`, and an exposure from `get` stayed fresh however long its reply took.
- **Cause:** Both were left out when the reply was read.
- **Fix:** `AnswerList` has `incomplete` and `doubtful_total`. `get` adds the call's time to every age in its reply.
- **Test:** The last two tests of `test_sites.py`, which failed without the fix.
- **Cost:** `get` walks its reply once.
