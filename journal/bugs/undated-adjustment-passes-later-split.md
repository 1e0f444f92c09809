# A dividend's terms were taken for those of a later split

- **Found by:** a tester of options (a model).
- **How it showed:** A strike of 78 for 39, and a false shortfall of 75,000.
- **Cause:** A row with no time was moved up to the latest conversion, past the check that should refuse it.
- **Fix:** It is dated at the action that is owed, and then refused. Deliveries between that action and the row that finally comes are flagged.
- **Test:** `OwedTermsTest.aDividendsTermsAreNotTakenForThoseOfALaterSplit`.
