# A bust under its trade's own ExecID flagged every account

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** It "could not be read", and opened a gap with no cause.
- **Cause:** The fault was found only as the bust was planned, where nothing expected one.
- **Fix:** It is rejected as it is read, by name, and flags its own account.
- **Test:** `BookerTest.anAmendmentUnderItsTradesOwnExecIdIsRejectedByName`.
- **Cost:** None.
