# A rejected bust could not be sent again without its figures

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** The row from a file was refused for good.
- **Cause:** The refused report's figures stayed under its identity.
- **Fix:** They go with the refusal.
- **Test:** `BookerTest.aRejectedBustCanBeSentAgainWithNoFigures`.
