# A full shard took a node's word for a loss that it then refused

- **Found by:** a second tester of the clients and connectors (a model).
- **How it showed:** A fill of 900 was gone, and every flag ended.
- **Cause:** The Logon that said that the node accounted for the loss passed the doubt that did so.
- **Fix:** A report that takes up an earlier connection is sent only once all before it is saved, the doubt included. See [the
  design](../session-progress.md).
- **Test:** `PipelineTest.nothingPassesAnUnsavedMessage`, `OutageTest.fillsThatAreUnsavedAtAResetAreBookedOrElseTheirLossIsTold`.
- **Cost:** Nothing.
