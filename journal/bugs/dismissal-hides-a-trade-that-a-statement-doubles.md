# A dismissal hid a trade that a later statement doubled

- **Found by:** A tester of the back office (a model).
- **How it showed:** A fill with no time flagged its account, and that was rightly dismissed. The next statement booked the fill again as a break: a false shortfall of 25,000, with no flag.
- **Cause:** A dismissal leaves the time from which the account was in doubt, and the statement took that for an open flag.
- **Fix:** A statement whose break may be an input with no time raises `undated_opening` itself.
- **Test:** `CutOffTest.soItIsAfterADismissalThatAnsweredForAnEarlierCutOff`, which failed without the fix.
- **Cost:** None for a fill.

## The rest of its kind

- **Found by:** A second tester (a model), and the author of the fix (a model), by reading.
- **How it showed:** A dismissal also silenced a later cut-off that may cover an input with no time or that covers the dismissed fill, a later position with no cut-off in a stock that has split,
  a price that ignores a split with no time, and a fill from before a later load. A dismissal of a fill that was dated ahead silenced one from before the load.
- **Fix:** `UndatedOpenings.doubt` raises the flag for all new evidence. A cut-off is new if it moves the account's. `DatedRows` remembers the rows and loads that were questioned, so a resend brings no flag back.
- **Test:** `CutOffTest.aCutOffThatMayCoverAnInputWithNoTimeIsFlaggedAfterADismissal` and those that follow it.
- **Cost:** Eight bytes for each such row, and one look-up for a fill that is dated before an opening with no cut-off. Version 6 kept no such record, so a flag that was dismissed under it can come back once,
  with a resent row or a further backdated input.
