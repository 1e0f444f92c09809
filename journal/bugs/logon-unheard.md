# A site that had just gone dark answered a Logon

- **Found by:** the tester who recorded clients' histories (a model).
- **How it showed:** Another site gave unflagged answers without its reports.
- **Cause:** The same as for [a dialled one](logon-at-cut-off-node-unflagged.md).
- **Fix:** The Logon reaches the engine only once the shards have it. See [the design](../session-progress.md).
- **Test:** `OutageTest.fillsThatAreUnsavedAtAResetAreBookedOrElseTheirLossIsTold`.
- **Cost:** That of the design.
