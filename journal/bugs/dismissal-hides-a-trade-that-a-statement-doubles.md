# A dismissal hid a trade that a later statement doubled

- **Found by:** A tester of the back office (a model).
- **How it showed:** A fill with no time flagged its account, and that was rightly dismissed. The next statement booked the fill again as a break: a false shortfall of 25,000, with no flag.
- **Cause:** A dismissal leaves the time from which the account was in doubt, and the statement took that for an open flag.
- **Fix:** A statement whose break may be an input with no time raises `undated_opening` itself.
- **Test:** `CutOffTest.soItIsAfterADismissalThatAnsweredForAnEarlierCutOff`, which failed without the fix.
- **Cost:** None for a fill.
- **Still open:** A second tester (a model) showed that a dismissal also silences a later cut-off that may cover an input with no time, and a later position with no cut-off in a stock that has split. `CutOffTest` has both as expected failures. No fix was tried. One must tell a new row from a repeat, or a resend would bring a dismissed flag back.
