# A restart forgot that a live connection had lost a message

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** Its GapFill then counted no loss: 200 for 1,100.
- **Cause:** The lost numbers were only in memory.
- **Fix:** They are in the journaled bookmark. See [the design](../session-progress.md).
- **Test:** `FailoverTest.aMessageThatALiveConnectionLostIsRememberedAtAnyNode`.
- **Cost:** That of the design.
