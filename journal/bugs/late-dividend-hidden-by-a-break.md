# A late dividend was taken to be in another break

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** Equity was 496,000 for 506,000.
- **Cause:** Breaks of half its size, in any currency, counted as the dividend.
- **Fix:** Only a break of just its amount does. After any other in its currency it is paid and flagged.
- **Test:** `MayBeStatedTest.aDividendIsPaidHoweverManyStatementsLackedIt`.
