# A request that a proxy held up undid a later change

- **Found by:** a tester of hostile conditions (a model).
- **How it showed:** A request for a rate of 30% was held back on an open connection. Its caller gave up and set 50%. Then the first arrived, and the rate was 30%.
- **Cause:** A request was dated from when the node could first have read it.
- **Fix:** A connection's first request is dated from when that was opened. It fails with 503 if the same thing has been changed since.
- **Test:** `HeldRequestTest.itDoesNotUndoALaterChange`.
- **Cost:** A caller that opens a connection long before it uses it may have to send such a change twice.
- **Left:** On a connection that has been used before, a held request is just like a new one from a pool. A program that raises a rate on one connection and lowers it on another sends the same bytes at the same times,
  and would get 503 on an ordinary day. `norOnAConnectionFromAPool` is expected to fail.
- **Since version 6:** What was left is fixed, as [the input states the fact](../stated-at.md).
