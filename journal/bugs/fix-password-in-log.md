# A Logon with a wrong BodyLength put its token in the log

- **Found by:** a tester of security (a model).
- **How it showed:** The log had the whole Logon in hexadecimal. The token that was read back from it saved a fill.
- **Cause:** The exception of the engine's decoder carries a dump of its buffer, which the engine logs.
- **Fix:** The decoder no longer sees bytes: see [the framer](fix-body-length-overflows.md). The text of a message with a wrong CheckSum is not logged
  either, since the garbled part may be the password's tag, and the mask no longer needs a separator before the tag.
- **Test:** `DoorTest.aLogonWithAWrongLengthLeavesItsPasswordOutOfTheLog`.
- **Cost:** The log gives a garbled message's number, and not its text.
