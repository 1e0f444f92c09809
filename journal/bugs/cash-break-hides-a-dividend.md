# A cash break hid a dividend

- **Found by:** `AnyOrderTest`, and then a tester of the back office (a model).
- **How it showed:** An unsent purchase, a dividend and a cash merger showed only as a cash break. Equity was 99,000 for 100,000.
- **Cause:** Only a break in a holding raised a doubt about dividends.
- **Fix:** So does a cash break, while a dividend of its currency that went ex since the last statement is unpaid. See [money that is reported twice](../money-reported-twice.md).
- **Test:** `MoneyReportedTwiceTest.aCashBreakMayHideSharesThatEarnedADividend` and `RareWeeksTest.sharesThatWereNeverSeenAreOwedTheirDividend`.
- **Cost:** A firm that leaves fees or interest to its statements gets this flag on most days.
