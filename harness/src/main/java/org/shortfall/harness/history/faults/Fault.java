package org.shortfall.harness.history.faults;

/** What can be done to a local cluster. */
public enum Fault {
    KILL,
    PAUSE,
    /** A node gets a fraction of its CPU, in slices too short for an election, so it serves while it falls behind. */
    OVERLOAD,
    /** Every node at once, and then a cold start. */
    KILL_ALL,
    /** A site reaches neither of the others. */
    PARTITION,
    /** A site sends and hears nothing, or the reverse. */
    ONE_WAY,
    /** Two sites lose each other, one way or both, and still reach the third. All three must go on serving. */
    PARTIAL,
    FLAPPING,
    /** A node restarts just as another site goes dark, too soon for a pair, so writes wait. */
    RESTART_IN_THE_DARK,
    /** Once a site is dark, nodes at the others restart in turn with any disk, and both sites must serve again. */
    SECOND_FAULT_IN_THE_DARK,
    EMPTY_DISK,
    /** A node rebuilds, and another site goes dark as soon as it is ready. It must stand in. */
    DARK_AFTER_REBUILD,
    OLD_BACKUP,
    /** Two sites save fills that the third misses. Then one of the two gets an old disk, and the other goes dark. */
    OLD_BACKUP_IN_THE_DARK,
    TORN_TAIL,
    JOURNAL_BIT,
    SNAPSHOT_BIT,
    /** A bit flips in a file of the fill index, which holds the text identities too. */
    INDEX_BIT,
    /** Some of the fill index's files are gone. */
    INDEX_LOST,
    ROLLING_RESTART,
    /** With witnesses: any four voters of a shard are killed at once, and the nodes that are left must go on serving. */
    FOUR_VOTERS,
    /** With witnesses: a site goes dark, and at once a voter at another loses its disk. The shard must serve before and after that voter is back. */
    LOSS_IN_THE_DARK,
    /** With witnesses: all three voters at a site return with old, empty or damaged disks. */
    SITE_DISKS,
    /** With witnesses: the same, once another site has been dark for long enough to be left out. */
    SITE_DISKS_IN_THE_DARK;

    public boolean needsWitnesses() {
        return compareTo(FOUR_VOTERS) >= 0;
    }
}
