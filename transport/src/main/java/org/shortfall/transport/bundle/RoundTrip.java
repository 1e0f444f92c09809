package org.shortfall.transport.bundle;

/**
 * The time from sending a frame to its receipt. It keeps a moving average, and also the recent minimum, which estimates
 * the round trip without any queueing.
 */
final class RoundTrip {
    private static final long FIRST_GUESS_NS = 50_000_000;
    private static final long MOST_RISE_NS = 4_000_000;
    /**
     * The minimum is forgotten after one or two of these periods, because the network may have moved to a longer path.
     */
    private static final long LEAST_LASTS_NS = 15_000_000_000L;

    private long usualNs = FIRST_GUESS_NS;
    private long leastNs = Bundle.NEVER;
    private long formerLeastNs = Bundle.NEVER;
    private long leastSinceNs;
    private long latestNs;

    void add(long sampleNs, long nowNs) {
        latestNs = sampleNs;
        if (sampleNs < usualNs / 4) {
            // The first guess, or a stall, has left the estimate far too high.
            usualNs = (usualNs + sampleNs) / 2;
        } else {
            usualNs += (Math.min(sampleNs, 2 * usualNs + MOST_RISE_NS) - usualNs) / 8;
        }
        if (nowNs - leastSinceNs >= LEAST_LASTS_NS) {
            formerLeastNs = leastNs;
            leastNs = Bundle.NEVER;
            leastSinceNs = nowNs;
        }
        leastNs = Math.min(leastNs, sampleNs);
    }

    long latestNs() {
        return latestNs;
    }

    long usualNs() {
        return usualNs;
    }

    long leastNs() {
        return Math.min(usualNs, Math.min(leastNs, formerLeastNs));
    }
}
