# Unread short replies ended a node

- **Found by** a tester of stress and bad input (a model).
- **Showed as:** 20 connections that sent pings and read nothing ended a node with `OutOfMemoryError`.
- **Cause:** only long replies had a shared bound.
- **Fix:** every reply is counted until the socket takes it. See [the budget](../callers-memory.md).
- **Test:** `CallersMemoryTest.unreadShortRepliesAreCutOff`.
- **Tried and dropped:** not reading from a connection that is not writable. A long export would then hold up its connection's fills and pings.
- **Cost:** a listener and two counts for each reply.
