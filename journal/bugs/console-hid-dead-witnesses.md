# The console did not show dead witnesses

- **Found by:** A tester of the console (a model).
- **How it showed:** With two witnesses killed, it showed a healthy cluster.
- **Cause:** Only the `status` command worked out their states.
- **Fix:** The JSON of the status has them, and the panel and the top bar show those that are not voting.
- **Test:** `ConsoleModulesTest.aDeadWitnessIsNamed`, which failed without the fix.
- **Cost:** None.
