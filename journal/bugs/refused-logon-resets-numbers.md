# A Logon that the engine refused reset the node's numbers

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The next Logon was answered with a used number, and the accounts were flagged.
- **Cause:** The receiver acted on a Logon before the engine had accepted it.
- **Fix:** `Handshake` holds it until then. A refusal puts the number back, and tells the shards that there never was a session. See [the
  design](../session-progress.md).
- **Test:** `FailoverTest.aLogonThatTheEngineRefusesChangesNothing`.
- **Cost:** That of the design.
