# A node waited for ever for files that its peers had dropped

- **Found by** a tester of the core (a model).
- **How it showed.** A trade date was dropped while a rebuilt node fetched its files. It never became ready.
- **Cause.** A snapshot was offered only to a node that lacked the log.
- **Fix.** When no file has come for 5 s, the node asks the leader for a later snapshot.
- **Test.** `StepAsideTest.aNodeThatWaitsForAFileWhichItsPeersHaveDroppedTakesALaterSnapshot`.
- **What failed.** I weighed asking only once both peers had refused. That never happens while one is dark.
- **Cost.** A new message between nodes.
