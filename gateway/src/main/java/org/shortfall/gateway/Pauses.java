package org.shortfall.gateway;

import java.util.concurrent.TimeUnit;
import org.shortfall.model.Timing;
import org.shortfall.transport.NetworkLoop;

/** Notices when this process was not running, since a request may have waited in a socket for all that time. */
final class Pauses {
    private static final long BEAT_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LEAST_PAUSE_NS = 4 * BEAT_NS + Timing.SLACK_NS;

    /** What waited during a pause has been read by this long after it. */
    private static final long DRAIN_NS = TimeUnit.SECONDS.toNanos(1);

    private long beatNs;
    private long pausedNs;
    private long resumedNs;

    Pauses(long nowNs) {
        beatNs = nowNs;
        resumedNs = nowNs - DRAIN_NS;
    }

    static Pauses watching(NetworkLoop loop) {
        Pauses pauses = new Pauses(System.nanoTime());
        var _ = loop.every(BEAT_NS, () -> pauses.earliestArrivalNs(System.nanoTime()));
        return pauses;
    }

    /** When a request that is read now may have arrived. */
    synchronized long earliestArrivalNs(long nowNs) {
        if (nowNs - beatNs >= LEAST_PAUSE_NS) {
            pausedNs = beatNs - resumedNs < DRAIN_NS ? pausedNs : beatNs;
            resumedNs = nowNs;
        }
        beatNs = nowNs;
        return nowNs - resumedNs < DRAIN_NS ? pausedNs : nowNs;
    }
}
