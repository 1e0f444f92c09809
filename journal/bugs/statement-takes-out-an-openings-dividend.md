# A statement took an opening's dividend out

- **Found by:** A tester of the back office (a model).
- **How it showed:** An account opened between an ex time and its pay date. The next statement took the dividend out of its cash, with no flag.
- **Cause:** An opening accrued no dividend from before its cut-off.
- **Fix:** Its positions accrue the unpaid ones, and flag `dividend_in_opening`. See [money that is reported twice](../money-reported-twice.md).
- **Test:** `MoneyReportedTwiceTest.anOpeningBeforeAPayDateHasItsDividendFromTheFirstStatementOn`.
- **Cost:** Such an account is flagged until a dismissal or the pay date.
