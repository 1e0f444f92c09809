# Busts of T0P and of T11 had the same content

- **Found by:** a tester of security (a model).
- **How it showed:** The second was a duplicate, and 500 shares stood.
- **Cause:** The fingerprint used `String.hashCode`.
- **Fix:** From version 5 it mixes each character. What was saved earlier is still matched by its old fingerprint.
- **Test:** `UnbookedTradesTest.aBustsExecIdThatIsUsedAgainForAnotherTradeIsAConflict`.
- **Cost:** Nothing.
