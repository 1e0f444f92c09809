package org.shortfall.harness.drive;

import java.util.concurrent.locks.LockSupport;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;

/** Time since the start of a run, on the monotonic clock. It is negative before the start. */
public final class RunClock implements Clock {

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
            // Unlike the survey, this fails if the API token is refused.
            var _ = client.status().join();
            return ClockSurvey.take(client, Clock.SYSTEM).probes().values().stream()
                    .mapToLong(ClockSurvey.Probe::offsetNs)
                    .min()
                    .orElseThrow(() -> new InvalidInputException("no node of the cluster answers"));
        }
    }
}
