# A witness that no node could follow led a recovery

- **Found by:** A reviewer of the assumptions and known issues (a model).
- **How it showed:** Two sites were lost, and the survivor's node was behind the start of its witnesses' journals. A witness led for ever.
- **Cause:** The longest log won, although no snapshot led up to it.
- **Fix:** In a recovery such a witness does not stand. It sets its journal aside once it hears all three nodes and none reaches it. Doing so when its own node is attested was rejected: a node that is only down may have the snapshot.
- **Test:** `NineVotersRecoveryTest.witnessesWhoseLogsNoReplicaReachesGiveThemUpInARecovery`.
- **Cost:** Such a recovery needs all three nodes running.
