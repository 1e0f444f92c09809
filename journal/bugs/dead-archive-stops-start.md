# No node started while its archive was dead

- **Found by** the project's own records, and shown by a tester of stress (a model).
- **How it showed.** With a file in place of the archive's folder, all three exited at their start.
- **Cause.** The start opened the archive.
- **Fix.** The archive's own thread opens it, and [a failure only alerts](failed-archive-stops-shard.md). The past is answered from the node's own folder meanwhile.
- **Test.** `StepAsideTest.nodesStartAndServeWhileTheirArchivesFailAndLoseNoHistory`.
- **Cost.** An archive that is another node's no longer stops the start. It is logged and alerted, and never written.
