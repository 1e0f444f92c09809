# Replicas differed once version 7 began, after a FIX loss under version 6

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** In a rolling upgrade, a sound node found that its state differed, and rebuilt itself.
- **Cause:** `Session` set `Coverage.settledNs` under version 6, whose snapshots leave it out. A restored replica lacked it.
- **Fix:** It is set only under version 7.
- **Test:** `DeclaredSessionsTest.aReplicaThatWasRestoredAfterALossUnderVersion6EqualsTheOthersUnderVersion7`.
- **Cost:** None.
