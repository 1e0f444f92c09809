# A correction of a spread in one form replaced or doubled the other form's charges

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A commission of 200 became 300 or 100.
- **Cause:** The choice of form applied only to trades, and a summary's total lies on its first leg.
- **Fix:** A correction's charges are booked only if its order has none from the other form. Otherwise its figures are booked, its charges are not, and the account is flagged.
- **Test:** `BookerTest.aCorrectionLeavesTheChargesOfTheOtherFormAlone`.
- **Later:** [The shard took this over](spread-amendments-lose-charges.md).
- **Cost:** It is flagged even if it restates the same charges.
