package org.shortfall.harness.history.faults;

/** What can be done to a local cluster. */
public enum Fault {
    KILL,
    PAUSE,
    /** Every node at once, and then a cold start. */
    KILL_ALL,
    /** A site reaches neither of the others. */
    PARTITION,
    /** A site sends and hears nothing, or the reverse. */
    ONE_WAY,
    /** Two sites lose each other, and both still reach the third. */
    PARTIAL,
    FLAPPING,
    /** A node restarts while another site is dark, which is the case where writes wait. */
    RESTART_IN_THE_DARK,
    EMPTY_DISK,
    OLD_BACKUP,
    /** Two sites save fills that the third misses. Then one of the two gets an old disk, and the other goes dark. */
    OLD_BACKUP_IN_THE_DARK,
    TORN_TAIL,
    JOURNAL_BIT,
    SNAPSHOT_BIT,
    ROLLING_RESTART
}
