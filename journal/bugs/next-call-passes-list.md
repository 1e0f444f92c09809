# A thread's next call passed its list

- **Found by:** A tester of the clients (a model).
- **How it showed:** With two shards, fills 1 and 2 were journaled as 2, 1, when 1 followed terms in its list.
- **Cause:** A later stretch was sent from another thread, and nothing held the caller's next call.
- **Fix:** `Stretches` queues each thread's runs on the loop. Other threads do not wait.
- **Test:** `CallOrderTest.aThreadsNextCallWaitsBehindItsListButAnotherThreadsDoesNot`.
- **Cost:** A list takes its room in the window at once.
