package org.shortfall.replica;

import java.util.List;
import org.shortfall.consensus.Settings;

/**
 * Who a replica is.
 *
 * @param members the names of the shard's three nodes, in the sequencer's order
 * @param snapshotEveryBytes must be the same at all three, which compare their states at each snapshot
 */
public record ReplicaSettings(
        int shard,
        String site,
        List<String> members,
        Settings sequencer,
        long snapshotEveryBytes,
        long feedClockErrorNs) {
    public static final long SNAPSHOT_EVERY_BYTES = 128L << 20;

    int self() {
        return sequencer.self();
    }
}
