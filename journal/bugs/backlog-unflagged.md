# Fills that queued outside the node raised no flag

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** A fill was missing 15 s after it was sent.
- **Cause:** Any message, however old, was a sign of life.
- **Fix:** A busy session is probed too, and the lease runs from the sending of the probe that was answered. See [the design](../session-progress.md).
- **Test:** `FailoverTest.messagesThatComeLateDoNotVouchForTheSession`.
- **Cost:** That of the design.
