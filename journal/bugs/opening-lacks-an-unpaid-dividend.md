# An opening lacked an unpaid dividend

- **Found by:** A reader of the documents (a model).
- **How it showed:** An opening from a custodian's statement lacks the dividends that are unpaid. Equity was wrong until the pay date, with no flag.
- **Cause:** Every opening was assumed to include them.
- **Fix:** The account is flagged, and its first statement books the missing amount as a break. See [money that is reported twice](../money-reported-twice.md).
- **Test:** `MoneyReportedTwiceTest.anOpeningBeforeAPayDateHasItsDividendFromTheFirstStatementOn`.
- **Cost:** If the shares were bought after the ex time, that break is wrong until the pay date, under the same flag.
