# A statement doubled a foreign opening balance

- **Found by:** a tester of the back office (a model).
- **How it showed:** A loan of EUR 50,000 became 100,000.
- **Cause:** The row was dated when it was loaded.
- **Fix:** It counts from the opening. As it may have been a wire, a foreign break in a statement from before its load flags the account.
- **Test:** `MayBeStatedTest.aForeignOpeningBalanceIsInEveryStatement`.
