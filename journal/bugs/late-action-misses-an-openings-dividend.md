# A late dividend or split misses an opening's dividend (the split is open)

- **Found by:** `AnyOrderTest`, in 5 of the 10,000 seeds from 3,000,000, on a5bdc300. We stopped the run after the first of its four variants. `AnyNamingTest` passed 10,400 seeds on that commit.
- **How it shows:** An account opens between an ex time and its pay date, and has a statement. If the dividend is loaded only then, its cash lacks it (seed 3001348, and two more).
  If a split from between the ex time and the opening is loaded only then, the dividend stays on the new number of shares (seed 3003431, and one more).
- **Cause:** Only a statement adds an opening's dividend to the cash. `OpeningDividends.wentEx` accrued a late one without paying it, and a late split accrues nothing again.
  By the code the account is flagged `dividend_in_opening`, but the property does not let that flag excuse a figure.
- **Fix:** A late dividend is paid to each account that has had a statement with cash from after its opening, and flags it as before.
  No fix was tried for the late split: an accrual does not keep the quantity that it was worked out on.
- **Test:** `RareWeeksTest.aDividendFromBeforeTheOpeningCountsThoughItComesAfterAStatement`, which failed without the fix. `aLateSplitCorrectsADividendFromBeforeTheOpening` passes since [version 8](../bugs-of-0.6/acknowledgements-and-fix-coverage.md).
- **Cost:** None for a fill.

## The fix paid one with no pay date twice

- **Found by:** A tester of the fixes (a model), on real processes.
- **How it showed:** A dividend with no pay date was loaded after a statement. It had been paid before the opening, and was paid again: 11,100 for 11,000, under `dividend_in_opening`. Its pay date did not take that back.
- **Fix:** Only a dividend with a pay date is paid so. One without it waits for the next statement, as it did before, and as it does when it is loaded first.
- **Test:** `MoneyReportedTwiceTest.oneWithNoPayDateThatWasPaidBeforeTheOpeningIsNotPaidAgain`, which failed without the fix.
- **Still open:** The cash lacks a late dividend until the next statement if its pay date comes in a later row, or if the only statement has the opening's own cut-off. Both are flagged, and that class has them as expected failures.
