# A SequenceReset to 1 hid the message before it

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** 100 for 1,000, unflagged.
- **Cause:** The reset's own number was not looked at.
- **Fix:** A number past the next one is a loss. See [the design](../session-progress.md).
- **Test:** `NumberingTest.aResetBackPastALostMessageIsALoss`.
- **Cost:** Nothing.
