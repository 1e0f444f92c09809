# A currency among a statement's positions was not compared

- **Found by:** a tester of the fixes (a model).
- **How it showed:** A statement with no `--cash` listed CHF 300,000 for 100,000, and had no break.
- **Cause:** The fix that made currencies cash compared such a row only with the balances.
- **Fix:** Without balances the statement is refused.
- **Test:** `StatementApiTest.aCurrencyAmongPositionsNeedsTheBalances`.
