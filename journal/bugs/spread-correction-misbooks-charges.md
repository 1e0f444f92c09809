# A correction of a spread in one form replaced or doubled the other form's charges

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A commission of 200 became 300 or 100.
- **Cause:** The choice of form applied only to trades, and a summary's total lies on its first leg.
- **Fix:** A correction's charges are booked only if its order has none from the other form. Otherwise its figures are booked, its charges are not, and the account is flagged.
- **Test:** `BookerTest.aCorrectionLeavesTheChargesOfTheOtherFormAlone`.
- **Left:** A bust of the first leg alone gives back all of a summary's charges. No report says what the other legs' share was.
- **Cost:** It is flagged even if it restates the same charges.
