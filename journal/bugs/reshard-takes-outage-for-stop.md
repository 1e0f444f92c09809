# `reshard` took a cluster with no leader for a stopped one

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** With a site dark and a node restarting, it changed the table. The accounts that moved then waited for the dark site.
- **Cause.** It counted only serving nodes as running.
- **Fix.** Any node that answers is running.
- **Test.** `ForkFilesIT.aClusterThatRunsAndDoesNotServeIsNotTakenForAStoppedOne`.
- **Cost.** None.
