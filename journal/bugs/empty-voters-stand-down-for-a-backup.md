# Empty voters stood down when a backup joined them

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** In a recovery of nine voters, nodes that had started before the backup's logged that they had been replaced, and went idle.
- **Cause:** Empty voters settled each other's boots at number 1, below the backup's fences.
- **Fix:** A boot with a damaged disk settles only once a peer that is not damaged has confirmed it. An attested backup is one.
- **Test:** `NineVotersRecoveryTest.emptyVotersThatStartBeforeTheBackupAreNotTakenForReplacedOnes`.
- **Cost:** None.
