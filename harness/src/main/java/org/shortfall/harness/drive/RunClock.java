package org.shortfall.harness.drive;

import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;

/** Time since the start of a run, on the monotonic clock. It is negative before the start. */
public final class RunClock implements Clock {
    private static final int OFFSET_PROBES = 10;

    private final long startNs;
    private final long startWallNs;

    /** {@code offsetNs} is how far the clock that the run goes by is ahead of this host's. */
    public RunClock(long startMs, long offsetNs) {
        startWallNs = startMs * 1_000_000;
        startNs = System.nanoTime() + startWallNs - (Clock.SYSTEM.wallNs() + offsetNs);
    }

    public long nowNs() {
        return System.nanoTime() - startNs;
    }

    @Override
    public long monotonicNs() {
        return nowNs();
    }

    @Override
    public long wallNs() {
        return startWallNs + nowNs();
    }

    public void sleepUntil(long timeNs) {
        for (long leftNs = timeNs - nowNs(); leftNs > 0; leftNs = timeNs - nowNs()) {
            LockSupport.parkNanos(leftNs);
        }
    }

    /**
     * How far the slowest node's clock is ahead of this host's. Load hosts that all go by that clock send the same tick
     * at the same moment, and no node finds it dated in the future.
     */
    public static long offsetToSlowestNodeNs(ClusterFolder folder, String site) {
        try (ShortfallClient client = ShortfallClient.open(ClientOptions.of(folder, site, folder.adminToken()))) {
            return client.status().join().stream()
                    .filter(NodeReport::isUp)
                    .mapToLong(report -> offsetNs(client, report.node()))
                    .min()
                    .orElseThrow(() -> new InvalidInputException("no node of the cluster answers"));
        }
    }

    /** The quickest round trip leaves the least doubt about when the node read its clock. */
    private static long offsetNs(ShortfallClient client, NodeConfig node) {
        long quickestNs = Long.MAX_VALUE;
        long offsetNs = 0;
        for (int probe = 0; probe < OFFSET_PROBES; probe++) {
            long sentNs = Clock.SYSTEM.wallNs();
            NodeStatus status =
                    client.queryNode(node.name(), new Query.Status()).join();
            long tookNs = Clock.SYSTEM.wallNs() - sentNs;
            if (tookNs < quickestNs) {
                quickestNs = tookNs;
                offsetNs = Objects.requireNonNull(status.gauges().get("wall_ns")) - (sentNs + tookNs / 2);
            }
        }
        return offsetNs;
    }
}
