# A failover asked for reports that were too old to recognise

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The venue got 100 rejects for booked trades, and the account was flagged.
- **Cause:** A node that never had the session asked from 1.
- **Fix:** It asks from the journaled bookmark. See [the design](../session-progress.md).
- **Test:** `FailoverTest.anotherNodeAsksOnlyForWhatIsNotSavedAndItsCatchingUpEndsTheGap`.
- **Cost:** That of the design.
