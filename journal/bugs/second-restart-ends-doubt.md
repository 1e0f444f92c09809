# A second restart ended the doubt on a correction

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** An image brought a price that [no running site could judge](second-feed-undoes-correction.md), and its holders were stale. That site restarted again, and they were fresh at what may be the misprint.
- **Cause:** The doubt was only in that node's memory. Its next image agreed with the journal, which had the price from that very copy.
- **Fix:** Such a correction is dated [611 ns](two-precisions-pass-for-a-doubt.md) after its source time, where others are a few nanoseconds after. A copy whose first word agrees with a tick that is dated so does not vouch for it until the next tick.
- **Tests:** `CorrectionsTest.thatDoubtOutlastsAnotherRestart`, and `aCorrectionThatACopyHasSeenIsFreshAfterItsRestart` for the ordinary case.
- **Dropped:** A list of doubted instruments in each epoch and snapshot. The date already says how a tick was corrected, and reaches both with no new format.
- **Cost:** Any site that starts later has the doubt, and not only the one that brought the price. The next tick ends it.
