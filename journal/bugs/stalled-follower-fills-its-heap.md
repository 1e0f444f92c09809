# A follower whose disk stalled could fill its heap, and stay aside

- **Found by:** The developer of [catching up](../catching-up.md#an-empty-node-whose-disk-stalls) (a model), by reasoning. No real node has been seen to stay aside.
- **Cause:** While its ledger waits for the fill index, a follower took entries up to an eighth of its heap. A sixteenth lies between a full heap and stepping aside, and a node that has stepped aside applies nothing, so it could not free them.
- **Wrong guess:** That the journal's queue grows too. The leader's window is measured from the follower's disk, and bounds that.
- **Fix:** Once its heap is full, a follower takes only one window, 8 MiB, beyond what it has applied. Dropping the entries on stepping aside was rejected, as a replica can't read its log back from the disk while it runs.
- **Test:** `StepAsideTest.oneWhoseHeapIsFullLeavesTheEntriesWithItsLeaderUntilItAppliesAgain` counts the bytes taken. Its heap is simulated.
- **Cost:** Such a node stops counting toward commits sooner, and may need a snapshot afterwards.
