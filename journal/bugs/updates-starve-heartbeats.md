# Searching for updates starved a busy node's stream

- **Found by:** a developer (a model), by holding `ConsoleTest` to two shared cores. CI had failed in the same case at a load over 100, with no cause found.
- **How it showed:** With 40,000 accounts in shortfall, the console never said Live in 60 s. Heartbeats were late or silent throughout.
- **Cause:** For a subscriber that wants updates, the node listed every shortfall ten times a second, whether or not the last list had been searched. Lists queued on the one thread that also sends heartbeats and crossings.
- **Fix:** No list is made while one is being searched, nor for seven times as long after, up to 5 s.
- **Test:** `ManyListsTest.theShortfallsAreNotListedAgainWhileASubscriberIsBusyWithTheLastList` and `SlowUpdatesTest`. On two shared cores the console's case failed twice without the fix, and passed with it.
- **Not chosen:** Dropping a list when a newer one waits. The thread would still never rest.
- **Cost:** Updates come less often once a search takes over about 14 ms.
