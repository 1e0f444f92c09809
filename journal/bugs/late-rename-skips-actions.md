# Trades under a new name missed the old name's actions

- **Found by:** A tester of the back office (a model).
- **How it showed:** A sale was booked under the new name, a split came under the old, and the rename came last. The seller kept 250 shares.
- **Cause:** The holdings moved share for share.
- **Fix:** The kept fills are booked again through those actions. Other holders are flagged. See [the design](../names-and-joins.md).
- **Test:** `JoinsTest.tradesUnderTheNewNameGetTheActionsUnderTheOld`, `AnyNamingTest`.
- **Cost:** A rename onto a name that has traded for long may need a confirmation.
