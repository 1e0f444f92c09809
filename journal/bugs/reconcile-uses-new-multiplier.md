# A comparison took trades out by a later multiplier

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** `--apply` booked a false 4,500.
- **Cause:** Recent fills do not keep their terms.
- **Fix:** Breaks of an account that traded an instrument whose terms have changed since the cut-off are held back.
- **Test:** `StatementApiTest.tradesUnderAnEarlierMultiplierHoldBackTheirAccount`.
