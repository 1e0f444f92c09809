# A backup from before a recovery answered wrongly, or stopped its peers

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** the restored node said that an account held 0 for 10,000, fresh. With a longer backup, both healthy nodes stopped. The same tester's lead: an archive
  mixed the two histories' snapshots.
- **Cause:** the recovered journal used the lost one's terms again, and a follower starts at its own commit index. An archive's run went on if only the segments' numbers fitted.
- **Fix:** [eras](../eras.md). A run also ends once it has a later snapshot than the folder's oldest.
  A question that falls between two runs now says to ask another site, and not to try again.
- **Test:** `RecoveryTest` in `consensus`, and `LostHistoryTest.snapshotsThatARecoveryLostAreNotTakenForTheNewJournals`. The first also covers a worse case, which
  was seen only in the code: with its later terms, the backup could win the election after a power cut.
- **Cost:** see the design note. A recovery that 0.4.0 made has no era, so [its backups are set aside](unmarked-copies-lose-fills.md).
