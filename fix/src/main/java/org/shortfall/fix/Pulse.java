package org.shortfall.fix;

import java.time.Duration;

/**
 * Whether one connection's counterparty is still there. A connection can die with no sign at this end, and heartbeats
 * are mostly half a minute apart, so a quiet counterparty is sent TestRequests.
 */
final class Pulse {
    private static final long PROBE_AFTER_NS = Duration.ofSeconds(1).toNanos();

    /** A counterparty that ignores this many from the start is left to its heartbeats. */
    private static final int MOST_FIRST_PROBES = 5;

    private long heardNs;
    private long probedNs;
    private int probes;
    private boolean answersProbes;

    Pulse(long nowNs) {
        heardNs = nowNs;
        probedNs = nowNs - PROBE_AFTER_NS;
    }

    void onMessage(boolean isAnswer, long nowNs) {
        heardNs = nowNs;
        answersProbes |= isAnswer;
    }

    /** Whether to send a TestRequest now. The first is due at once, to learn whether silence means anything. */
    boolean takeProbe(long nowNs) {
        boolean isDue = nowNs - probedNs >= PROBE_AFTER_NS
                && (answersProbes ? nowNs - heardNs >= PROBE_AFTER_NS : probes < MOST_FIRST_PROBES);
        if (isDue) {
            probedNs = nowNs;
            probes++;
        }
        return isDue;
    }

    Duration silentFor(long nowNs) {
        return Duration.ofNanos(nowNs - heardNs);
    }

    /** The latest time at which it counts as having been there. */
    long aliveNs(long nowNs) {
        return answersProbes ? heardNs : nowNs;
    }
}
