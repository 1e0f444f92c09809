# A late dividend or split misses an opening's dividend (the split is open)

- **Found by:** `AnyOrderTest`, in 5 of the 10,000 seeds from 3,000,000, on a5bdc300. We stopped the run after the first of its four variants. `AnyNamingTest` passed 10,400 seeds on that commit.
- **How it shows:** An account opens between an ex time and its pay date, and has a statement. If the dividend is loaded only then, its cash lacks it (seed 3001348, and two more).
  If a split from between the ex time and the opening is loaded only then, the dividend stays on the new number of shares (seed 3003431, and one more).
- **Cause:** Only a statement adds an opening's dividend to the cash. `OpeningDividends.wentEx` accrued a late one without paying it, and a late split accrues nothing again.
  By the code the account is flagged `dividend_in_opening`, but the property does not let that flag excuse a figure.
- **Fix:** A late dividend is paid to each account that has had a statement with cash from after its opening, and flags it as before.
  No fix was tried for the late split: an accrual does not keep the quantity that it was worked out on.
- **Test:** `RareWeeksTest.aDividendFromBeforeTheOpeningCountsThoughItComesAfterAStatement`, which failed without the fix. `aLateSplitCorrectsADividendFromBeforeTheOpening` is expected to fail.
- **Cost:** None for a fill.
