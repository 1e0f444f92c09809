# Slow callers kept a venue off the FIX port

- **Found by:** a tester of security (a model).
- **How it showed:** 256 connections that each sent a byte every 4 s stayed open, and the venue's Logon was turned away.
- **Cause:** `Doorkeeper` measured silence, and turned away the newest connection when the port was full.
- **Fix:** A connection has 10 s from its start to send its first message. Past 256 such connections, the oldest gives way.
- **Test:** `DoorTest.aCrowdOfSlowCallersGivesWayAndIsClosedInTime`.
- **Cost:** Nothing.
