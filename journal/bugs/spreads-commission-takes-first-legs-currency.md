# A spread's commission took its first leg's currency

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A commission of 500 dollars was booked as 500 yen, with no flag.
- **Cause:** A summary's charges go with its first leg, and the shard gave them that leg's currency.
- **Fix:** If a spread has several currencies, its charges take the summary's Currency. With none, they flag the account.
- **Test:** `StatedFieldsTest.aSpreadsCommissionIsInItsOwnCurrencyAndNotItsFirstLegs`.
- **Cost:** None that we know of.
