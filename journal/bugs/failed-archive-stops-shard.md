# A failed archive stopped every node that shared it

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** The archive's mount went away, and each node stopped at its next copy.
- **Cause.** A failure on the archive's thread ended the node, like one of its own disk.
- **Fix.** It is logged and counted in `archive_failures_total`, which has an alert. History stays, and the archive is opened again after the next snapshot.
- **Test.** `StepAsideTest.nodesStartAndServeWhileTheirArchivesFailAndLoseNoHistory`. `RandomFaultsTest` fails archives at random.
- **Cost.** An archive that fails for long fills the node's disk, as one that hangs does.
