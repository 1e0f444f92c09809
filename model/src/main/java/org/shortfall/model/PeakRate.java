package org.shortfall.model;

/**
 * The best rate that something has lately reached, which is its capacity if it was ever kept busy. It rises at once, and
 * fades over about a second, so that the gap of a failover hardly lowers it. Confined to one thread.
 */
public final class PeakRate {
    private static final double FADES_OVER_NS = 4.0 * Timing.FRESH_NS;

    private double perNs;
    private long amount;
    private long sinceNs;

    public PeakRate(long nowNs) {
        sinceNs = nowNs;
    }

    /** A sample spans a whole round of epochs, because the rate between two epochs can't be sustained. */
    public void add(long more, long nowNs) {
        amount += more;
        long elapsedNs = nowNs - sinceNs;
        if (elapsedNs >= Timing.ROUND_NS) {
            perNs = Math.max((double) amount / elapsedNs, perNs * Math.exp(-elapsedNs / FADES_OVER_NS));
            amount = 0;
            sinceNs = nowNs;
        }
    }

    /** How much that rate gets through in this time. */
    public long over(long durationNs) {
        return (long) (perNs * durationNs);
    }
}
