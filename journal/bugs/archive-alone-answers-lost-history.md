# After a recovery, an archive by itself answered from the lost history

- **Found by** a tester of the core (a model).
- **Showed as:** after a recovery from a backup, `recompute ARCHIVE --position 523` gave an equity of 999,749.89, where the cluster said 1,004,990.00. With the data folder too it was right.
- **Cause:** [the rule for older runs](archive-of-lost-history.md) compares them with the next run's first snapshot. The new run had none yet, which lasts for days, so the old run passed for the newest.
- **Fix:** a history whose newest part has neither a snapshot nor the first entry is refused, if it has older parts.
- **Test:** `LostHistoryTest.anArchiveByItselfDoesNotAnswerFromARunThatItsNodeHasLeft` failed without it.
- **Cost:** the archive of a node that was only replaced is refused too for that time, unless its data folder is given.
