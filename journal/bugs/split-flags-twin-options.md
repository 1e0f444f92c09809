# The benchmark's day of new terms flagged `twin_option`

- **Found by:** `BenchTest.daysOfDoubtsAndOfNewTermsFollowEachOtherAndAreChecked`, with 2,861 flagged answers. It was a regression from comparing an option with its twins whenever its strike or expiry changes.
- **Cause:** Two options got the same terms in one entry, by our reading in a split.
- **Fix:** An option that has only just got those terms itself is not doubted, since no earlier trade can have found it by them.
- **Test:** That test, which failed before the fix and passes with it.
- **Cost:** None.
