# A split with no time converted an opening that had it

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** 1,562 shares for 1,250.
- **Cause:** Only holdings that a statement had changed were flagged.
- **Fix:** So are those opened with a cut-off of the last 7 days. With no cut-off either it stays open: flagging that was built, and flagged every first try of a split in the seeded tests.
- **Test:** `MayBeStatedTest.aSplitWithNoTimeMayBeInARecentOpeningUntilTheNextStatement`.
