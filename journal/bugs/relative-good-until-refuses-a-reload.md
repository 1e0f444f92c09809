# A file could not be loaded twice with a relative `--good-until`

- **Found by:** A reviewer of the documents (a model).
- **How it showed:** The second load changed `good_until` with no later `stated_at`, so its rows were refused.
- **Cause:** It was compared like any other term.
- **Fix:** The same row may vouch for longer, unless a dated row has come since. Counting the length from the file's time was rejected: yesterday's file would be stale on arrival. See [the design](../values-in-time.md).
- **Test:** `ValuesInTimeTest.aRowThatIsLoadedAgainMayVouchForLongerUnlessALaterOneSaysOtherwise`.
- **Cost:** Two more columns of `TermTimes`.
