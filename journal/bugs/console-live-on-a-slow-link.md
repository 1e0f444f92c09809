# The console said Live over an old list

- **Found by:** A tester of the console (a model).
- **How it showed:** On a link slower than the stream, heartbeats kept coming, each later than the last.
- **Cause:** A heartbeat was taken to be new when it arrived.
- **Fix:** Each has the node's `sent_ms`. The page compares it with the quickest one of its connection, and says `Stale: slow link` past half a second.
- **Test:** `ConsoleMarksTest.aStreamThatQueuesOnASlowLinkIsNotLive`.
