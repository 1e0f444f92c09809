package org.shortfall.prices;

import org.shortfall.prices.PeerMessage.Pong;

/**
 * What round trips prove about one process's clocks. A pong was written after its ping left and before it came back,
 * which bounds the difference between the two monotonic clocks without assuming that the path is symmetric.
 */
final class PeerClock {
    /** Monotonic clocks are taken to differ in rate by under 1 part in this many. */
    private static final int DRIFT_DIVISOR = 2_000;

    private Pong latest;
    private long heardAtNs;

    // Bounds on this process's monotonic reading less the peer's, as of heardAtNs.
    private long leastOffsetNs;
    private long mostOffsetNs;

    PeerClock(Pong pong, long nowNs) {
        latest = pong;
        heardAtNs = nowNs;
        leastOffsetNs = pong.ping().sentAtNs() - pong.monotonicNs();
        mostOffsetNs = nowNs - pong.monotonicNs();
    }

    Pong latest() {
        return latest;
    }

    /** Keeps the tightest bounds seen, so that one slow round trip does not age any answer. */
    void refine(Pong pong, long nowNs) {
        PeerClock sample = new PeerClock(pong, nowNs);
        long leastNs = Math.max(sample.leastOffsetNs, leastOffsetNs - driftNs(nowNs));
        long mostNs = Math.min(sample.mostOffsetNs, mostOffsetNs + driftNs(nowNs));
        // Bounds cross when a machine was suspended and its monotonic clock stood still.
        boolean consistent = leastNs <= mostNs;
        leastOffsetNs = consistent ? leastNs : sample.leastOffsetNs;
        mostOffsetNs = consistent ? mostNs : sample.mostOffsetNs;
        latest = pong;
        heardAtNs = nowNs;
    }

    /** Added to a reading of the peer's monotonic clock, gives a local reading that is no later. */
    long earliestOffsetNs(long nowNs) {
        return leastOffsetNs - driftNs(nowNs);
    }

    boolean wasHeardSince(long timeNs) {
        return heardAtNs - timeNs >= 0;
    }

    long roundTripNs() {
        return mostOffsetNs - leastOffsetNs;
    }

    /**
     * The peer's vote, when last heard, on the offset of wall time from this process's monotonic clock. If the round trip can't prove
     * that the two clocks differ, the vote is this process's own offset. Otherwise it is the latest that the peer's
     * offset could be.
     */
    long vote(long ownOffsetNs, long peerOffsetNs) {
        long earliestNs = peerOffsetNs - mostOffsetNs;
        long latestNs = peerOffsetNs - leastOffsetNs;
        return earliestNs <= ownOffsetNs && ownOffsetNs <= latestNs ? ownOffsetNs : latestNs;
    }

    /** The earliest that the peer's anchor could be, as an offset from this process's monotonic clock, or its own if they may agree. */
    long earliestAnchorNs(long ownNs) {
        return vote(ownNs, latest.anchorNs()) == ownNs ? ownNs : latest.anchorNs() - mostOffsetNs;
    }

    /** How far the two clocks may have moved apart since the peer was last heard. */
    long driftNs(long nowNs) {
        return (nowNs - heardAtNs) / DRIFT_DIVISOR;
    }
}
