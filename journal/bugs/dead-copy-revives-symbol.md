# A dead copy named a dropped symbol again

- **Found by:** A tester who checked a record of clients' requests (a model).
- **How it showed:** Each time that the feed paused, the symbol's holder was fresh for some tens of milliseconds, at a price up to 17 s old.
- **Cause:** A dead copy was muted only while the feed was fresh in the journal.
- **Fix:** A copy that is 100 ms behind the journal names nothing, whatever the others do.
- **Test:** `OmissionsTest.aDeadCopyDoesNotNameItAgainWhenTheFeedIsLate`.
- **Cost:** None.
