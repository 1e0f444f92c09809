# A dismissed sweep left its dividend counted twice

- **Found by:** a tester of the back office (a model).
- **How it showed:** A dividend of 100 was paid and swept out on one day, so it passed for unpaid. The cash came after the statement and was dismissed: 20,100 for 20,000, with no flag,
  if the sweep was three transfers, or took a deposit along. A single sweep was flagged, and the flag's advice ended it with the same wrong figure.
- **Cause:** [Each dismissed movement](dismissed-money-passes-for-a-dividend.md) was compared with the dividend by itself. The advice fitted only a dividend that was taken to be included.
- **Fix:** A second dismissed movement in one currency, under a statement with no break, doubts the unpaid dividends whatever its amount. The advice now says to send the opposite movement if a statement after the pay date still lacks the dividend.
- **Tests:** `MayBeStatedTest`: `soMayASweepInAnyPartsUntilItIsSentAsCash` and `cashOfAnotherStatementOrCurrencyIsNoPartOfIt`.
- **Weighed:** Doubting at the first movement of any amount would flag each lone second copy.
- **Cost:** Second copies of two movements flag the unpaid dividends when they are dismissed.
