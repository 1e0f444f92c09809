# Shares that only a statement had booked missed their dividend

- **Found by:** the property test of a week in random orders, which a model wrote.
- **How it showed:** Cash lacked 426 with no flag, when a trade's report never came. It was 936 off when a split and then a dividend came after a statement that had the split.
- **Cause:** A statement dates its shares at its cut-off, so nobody is paid for them, and its cash may not have the dividend yet.
- **Fix:** A statement that changes a holding flags `dividend_on_stated_shares` for each dividend since the statement before, whichever came first. So does the dismissal of a trade that it has. Later statements don't end that, as they may lack the dividend too.
- **Test:** `MayBeStatedTest.sharesThatOnlyAStatementHasMayBeOwedADividendUntilItMustHaveBeenPaid`, and four in `LateStatementTest`.
- **Wrong guess:** The first fix flagged only a dismissal, and the next statement ended the flag.
- **Cost:** No input gives a pay date, so the flag needs a dismissal, or 90 days.
