package org.shortfall.consensus;

/** What the host found on its disk at start-up. */
public enum DiskState {
    /**
     * Freshly initialised, or used before and readable to its end. It may still be an old copy. A fresh one
     * becomes damaged if its shard turns out to have begun without it.
     */
    INTACT,
    /**
     * The folder is missing or wiped. That counts as damaged, so that nodes which have lost their disks can never start
     * a new, empty cluster by themselves.
     */
    EMPTY,
    /** The log was cut at a corrupt record. Remembered across restarts until the node is repaired. */
    DAMAGED,
    /**
     * Damaged, and an old copy from a release whose recoveries began no era. Nothing can show that its entries are the shard's, so
     * it is given up unless an operator attests it.
     */
    UNTRACED
}
