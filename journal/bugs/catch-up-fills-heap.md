# A node that was catching up filled its heap, and the shard refused fills

- **Found by** a tester of the core (a model).
- **How it showed.** A node of 512 MiB waited for files and took 300 MiB of live journal meanwhile.
- **Cause.** The log in memory was bounded by a constant of 512 MiB.
- **Fix.** A follower takes no more than an eighth of its heap ahead of its ledger, and a leader keeps no more than that for a peer.
- **Test.** `StepAsideTest.aFollowerThatAppliesNothingKeepsOnlySoMuchOfTheLog`.
- **What failed.** I weighed lowering the bound on the whole log. In 512 MiB that is under the distance between checkpoints, so every snapshot would stall the shard.
- **Cost.** With under 4 GiB of heap, a peer that is behind needs a snapshot sooner.
