# A dead link passed for a second copy

- **Found by:** a tester of that day's fixes (a model).
- **How it showed:** A venue that answers no probe reset at another node, and its loss was never flagged.
- **Cause:** Such a connection vouches while its socket is open, and [the new rules](../session-progress.md) took that for proof that it had gone on.
- **Fix:** Only a message heard after the other's Logon proves that.
- **Test:** `SessionsTest.aCopyThatIsOnlyPresumedAliveDoesNotCoverForANewNumbering`.
- **Cost:** Nothing.
