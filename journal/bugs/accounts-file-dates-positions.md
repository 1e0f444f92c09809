# A file of accounts gave its cut-off to positions that had none

- **Found by:** a tester of clients and connectors (a model).
- **How it showed:** A fill that the positions included counted twice, with no flag, if the accounts were loaded after them or again.
- **Cause:** Any opening's cut-off was taken for that of the positions.
- **Fix:** A cut-off says whether it comes with accounts alone, and an account keeps whether its positions are undated.
- **Test:** `MayBeStatedTest.onlyThePositionsOwnFileGivesThemACutOff`.
- **Wrong guess:** Waiting for position rows behind the cut-off needed no new field, but a Java program could then no longer date an opening by its cut-off alone.
