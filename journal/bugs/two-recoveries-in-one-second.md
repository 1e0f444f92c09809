# Two recoveries whose clocks showed the same second shared an era

- **Found by:** the developer of [an earlier fix](second-recovery-on-an-earlier-clock.md) (a model), by reading.
- **How it showed:** In the simulation of the core, two histories led the same terms, so a disk of one passed for a part of the other.
- **Cause:** The era was the time alone. It takes two wrong clocks, as the time is the one that the nodes agree on, and no second holds two recoveries.
- **Fix:** The era has 11 random bits below the time. The ledger still names a recovery by its second, which is unique within a history.
- **Test:** `RecoveryTest.norOfASecondOnAClockThatShowsTheSameSecond`.
- **Cost:** An era has a million terms, where it had 67 million. If they are used up, the shard is marked as after a recovery, and loses nothing. A time from 2101 on counts as unknown.
- **Nearly missed:** Such a term has 19 digits, and a snapshot's name allowed 18. `SnapshotsTest` now has one.
- **Left:** One such pair of recoveries in 2,048 draws the same bits. Nothing but chance can part them, as both start from the same disks and clocks, and a term has no more bits to give.
  A longer id beside the term would change the journal, the snapshots and every vote, and was not tried. `RecoveryTest.norOfASecondThatAlsoDrawsTheSameBits` makes both draw the same, and is expected to fail.
- **Tried:** beginning each era at a random one of its first 524,288 terms, which needs no new format. With the 11 bits drawn alike, all of 20 seeds still failed: the checker found a term that was led twice in 11, and in 9 a follower stopped because the leader's log differed from its own.
  The two histories still share an era, and that alone says whether a log must be compared with the leader's.

What this note leaves open was dealt with in [a later release](../fencing.md).
