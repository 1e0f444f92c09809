package org.shortfall.consensus;

/** What the host found on its disk at start-up. */
public enum DiskState {
    /** Freshly initialised, or used before and readable to its end. It may still be an old copy. */
    INTACT,
    /** Missing or wiped. Counts as damaged, so that empty disks never found a cluster. */
    EMPTY,
    /** The log was cut at a corrupt record. Remembered across restarts until the node is repaired. */
    DAMAGED
}
