package org.shortfall.storage;

/** Names a snapshot by the last entry in it: that entry's index and term, and the ledger's position after it. */
public record SnapshotId(long index, long term, long position) {
    public SnapshotId {
        if (index < 0 || term < 0 || position < 0) {
            throw new IllegalArgumentException("A snapshot's index, term and position can't be negative");
        }
    }
}
