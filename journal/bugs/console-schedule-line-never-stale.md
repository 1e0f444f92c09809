# The console's line on a schedule was never marked stale

- **Found by:** A tester of the console (a model).
- **How it showed:** With the site paused, a house requirement of 535,050 stayed plain while the true one was 49,005.
- **Cause:** The line was drawn without its answer's marks.
- **Fix:** It is hatched when the account or its breakdown is stale.
- **Test:** `ConsoleMarksTest.aTokenForSomeAccountsGetsEveryWarningAndIsOfferedOtherNodes`.
- **Cost:** A large account's line is hatched between its slower reads.
