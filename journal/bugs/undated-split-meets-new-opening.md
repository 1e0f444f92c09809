# A split with no time converted an opening that had it

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** 1,562 shares for 1,250.
- **Cause:** Only holdings that a statement had changed were flagged.
- **Fix:** So are those opened with a cut-off of the last 7 days. With no cut-off either, the next price decides. One that has not moved with the split shows that the split is older than its arrival, and flags the openings of those days.
- **Test:** `MayBeStatedTest.aSplitWithNoTimeMayBeInARecentOpeningUntilTheNextStatement`, `ActionOrderTest.aPriceThatIgnoresASplitWithNoTimeFlagsOpeningsWithNoCutOff`.
- **What failed:** Flagging at the split itself flagged every first try of a split in the seeded tests. Judging by a first price with no time flagged last night's close twice.
- **Left:** The quantity is wrong until that price, though equity is not: [no sign](no-sign-in-the-back-office.md).
