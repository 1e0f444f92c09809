# A second take-back doubled a dividend

- **Found by:** A tester of the back office (a model).
- **How it showed:** After a pay date was corrected twice, equity was 51,000 for 50,000.
- **Cause:** A take-back got the pay date of the first row of its amount, even a withdrawn one.
- **Fix:** It is tied on arrival to a dividend that stands, by identity, or is refused. See [money that is reported twice](../money-reported-twice.md).
- **Test:** `MoneyReportedTwiceTest.aDividendCountsOnceHoweverOftenItIsCorrected`.
- **Cost:** A take-back that fits two pay dates must state one.
