# Long calls of fills got 503 behind a load

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** While one caller loaded 120,000 instruments, calls of 9,000 fills to the same node got 503. Calls of 8,000 passed.
- **Cause:** The client for [long calls](long-call-on-slow-nodes.md) served both roles, and a client's inputs keep their order.
- **Fix:** Each role has one client for short calls and one for long ones.
- **Test:** `LongCallTest.aLongCallOfFillsPassesTheRestOfALongCallThatChangesTerms`, which failed without the fix. In the tester's script none of 39 calls then failed, and the slowest took 1.1 s.
- **Cost:** A node has one more client. Long calls of one role still wait for each other.
