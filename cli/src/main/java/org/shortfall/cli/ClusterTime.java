package org.shortfall.cli;

import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Clock;
import org.shortfall.protocol.service.Query;

/** Dates what a command sends. The command often runs on a node's host, whose clock may be the one that is wrong. */
final class ClusterTime {
    private ClusterTime() {}

    /** While the nodes' clocks don't agree, this host's is the best there is. */
    static long nowNs(ShortfallClient cluster) {
        long agreedNs =
                cluster.query(1, new Query.Time(), Consistency.CONFIRMED).join().value();
        return agreedNs == 0 ? Clock.SYSTEM.wallNs() : agreedNs;
    }
}
