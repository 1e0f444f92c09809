# A dividend that came over 7 days late was passed over

- **Found by:** a tester of the back office (a model).
- **How it showed:** Equity was 300,000 for 280,000.
- **Cause:** What statements showed was kept for a week.
- **Fix:** `StatementHistory` keeps it for good, in a few numbers.
- **Test:** `MayBeStatedTest.aDividendIsPaidHoweverManyStatementsLackedIt`.
