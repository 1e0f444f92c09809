# The upgrade took an old rename for a merger

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** Version 6 renamed a stock onto a name that had a dividend. After the upgrade the same row was a `conflict` that flagged every holder, and fills under the old name waited for good.
- **Cause:** Version 6 stored that rename as it stored a merger, and version 7 believed the record.
- **Fix:** `EarlierJoins` lets the first repeat with a `type` settle what such a join was. A rename gives the stock its old names back, and books what waited. Until then the join counts as a merger, since nothing stored tells the two apart and a target's shares must not count as its buyer's. So a repeat that changes the `type` of such a join is no conflict, as in version 6.
- **Test:** `JoinedHistoryTest.theRowThatIsSentAgainSaysThatItWasARename` and the next three. `andAfterTheUpgrade` is still expected to fail.
- **Cost:** None for a fill.
