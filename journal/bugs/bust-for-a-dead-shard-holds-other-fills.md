# A bust for a shard that was down held another shard's fills

- **Found by:** A tester of the security fixes (a model).
- **How it showed:** One Java thread sent a bust for a dead shard, opened an account in a sound one, and sent a fill there. The last two waited until the bust timed out.
- **Cause:** To keep a bust's place, `Stretches` held every input but trades and cash behind it, whatever its account, and then all that followed.
- **Fix:** An account's input waits only for that account's amendments. A firm-wide input still waits for all.
- **Test:** `CallOrderTest.aBustHoldsBackOnlyItsOwnAccountsInputs`.
- **Cost:** A set and a list for each stretch of a call.
