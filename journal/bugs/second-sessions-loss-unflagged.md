# Two sessions of one sender shared a loss's name

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** Only the first source was flagged.
- **Cause:** The name lacked the TargetCompID.
- **Fix:** Every gap's name starts with the session's whole name. See [the design](../session-progress.md).
- **Test:** `FailoverTest.eachOfOneSendersSessionsHasItsOwnLoss`.
- **Cost:** Nothing.
