# One hung read at the leader stopped every fill

- **Found by** a tester of the core (a model).
- **How it showed.** A read of the fill index hung on the leader's ledger thread. It kept its office and saved nothing, while both followers said ready.
- **Cause.** Only the journal's disk was watched. A ledger that was 200 entries behind did give way, but with no feed the window stops the journal before that.
- **Fix.** A leader whose ledger has had entries and applied none for a second gives way to a follower that has been current for a second more. Its status says so, without asking that thread.
- **Test.** `StepAsideTest.aLeaderWhoseLedgerHangsGivesWayAndSaysWhy`, and `oneSlowInputAtAllThreeChangesNoLeader` for the other side. `RandomFaultsTest` hangs ledgers at random.
- **What failed.** With feeds running, both tests first met the older rule instead.
- **Cost.** None.
