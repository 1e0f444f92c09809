package org.shortfall.consensus;

import java.util.Arrays;
import java.util.Comparator;

/**
 * The latest durable snapshot of each of the three replicas, by their own reports. A witness has no state machine, so the entries that it drops,
 * or never takes, must be in snapshots at two sites.
 */
final class ReplicaSnapshots {
    private final Snapshot[] latest = {Snapshot.NONE, Snapshot.NONE, Snapshot.NONE};
    private Snapshot[] ascending = latest.clone();

    /** A replica that has restarted has {@link Snapshot#NONE} until it reports, since its disk may be empty. */
    void set(int replica, Snapshot snapshot) {
        latest[replica] = snapshot;
        ascending = latest.clone();
        Arrays.sort(ascending, Comparator.comparingLong(Snapshot::index));
    }

    Snapshot of(int replica) {
        return latest[replica];
    }

    Snapshot reachedAtAllSites() {
        return ascending[0];
    }

    Snapshot reachedAtTwoSites() {
        return ascending[1];
    }
}
