# Two old copies with no marker lost fills, and one from before a recovery by 0.4.0 stopped its peers

- **Found by** a tester of the operator's tools (a model). [The first fix](two-backups-lose-fills.md) covered only this release's `backup`.
- **Showed as:** with `cp -a` or 0.4.0's `backup` at two nodes, 90 of 100 acknowledged fills were gone, with no flag.
- **Cause:** all that said how far a folder had come was inside it.
- **Fix:**
  - After each sync a node notes its count of starts and its journal's end in `NAME.high-water`, outside the data folder. A folder that is behind the note starts as damaged.
    That also tells damage to the last group from a torn write.
  - A backup by 0.4.0 is known on any machine, as it has neither the lock's file nor blank space after its journal.
  - A copy that was never started by this release may be from before a recovery that used its terms again. It neither stands nor follows, and is set aside once its peers can do without it. It can still be attested.
- **Test:** `OldCopyTest`, and `RecoveryTest.aBackupFromBeforeARecoveryWithNoEraIsSetAside`.
- **Tried and dropped, by argument:**
  - Binding a folder to its files' inodes or times of birth. Moving three stopped nodes to new disks would then need a recovery, and a copy over the old files, or a snapshot of the volume, keeps both.
  - A random id for each start. A folder that ran on another machine and came back would count as old.
  - Noting the end on a timer. The fills of the last interval would go unnoticed.
- **Cost:** one unsynced write of 28 bytes after each sync.
- **Left then:** [a copy on a new machine](old-copy-on-a-new-machine.md).
