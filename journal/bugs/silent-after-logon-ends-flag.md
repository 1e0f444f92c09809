# A Logon followed by silence ended the flag

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** 100 for 1,000, unflagged, for 75 s.
- **Cause:** Each connection forgot that the venue answers probes.
- **Fix:** The journal remembers it, and only an answer on the connection vouches. See [the design](../session-progress.md).
- **Test:** `SilenceTest.aConnectionThatDiesWithNoSignFlagsItsAccountsAndYieldsToTheNextLogon`.
- **Cost:** That of the design.
