# A backup of a node that was being rebuilt succeeded

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** `backup` and `recompute` exited with 0, and the copy had no account.
- **Cause:** only an identity file was asked for.
- **Fix:** the copy is replayed before it gets its identity file. One with no input, a journal that is marked as damaged or a missing file of reports is refused. One that lacks originals is kept, and the command fails. It prints the position and time at which the copy ends.
- **Test:** `CheckedBackupTest`.
- **Cost:** a backup takes a replay from its newest snapshot.
