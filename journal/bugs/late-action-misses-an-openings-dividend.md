# A late dividend or split misses an opening's dividend (open)

- **Found by:** `AnyOrderTest`, in 5 of the 10,000 seeds from 3,000,000, on a5bdc300. We stopped the run after the first of its four variants. `AnyNamingTest` passed 10,400 seeds on that commit.
- **How it shows:** An account opens between an ex time and its pay date, and has a statement. If the dividend is loaded only then, its cash lacks it (seed 3001348, and two more).
  If a split from between the ex time and the opening is loaded only then, the dividend stays on the new number of shares (seed 3003431, and one more).
- **Cause:** Only a statement adds an opening's dividend to the cash. `OpeningDividends.wentEx` accrues a late one without paying it, and a late split accrues nothing again.
  By the code the account is flagged `dividend_in_opening`, but the property does not let that flag excuse a figure.
- **Fix:** None was tried yet. A late dividend could be paid to each account that has had a statement since its opening.
- **Test:** Two in `RareWeeksTest`, which are expected to fail.
