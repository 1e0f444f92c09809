package org.shortfall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.shortfall.model.Timing;
import org.shortfall.protocol.wire.Response;

/** What pings have shown about one connection: whether its node is there and serving, and how its clock reads. */
final class Health {
    /**
     * How long a ping may go unanswered, beyond the round trip, before the node counts as silent. With the wait for the
     * next ping, the client leaves a dark node after 30 to 45 ms.
     */
    private static final long SILENCE_NS = MILLISECONDS.toNanos(30);

    /** Two monotonic clocks drift apart by at most one part in this many. */
    private static final long DRIFT_DIVISOR = 1000;

    private boolean serving;
    private boolean awaitingPong;
    private long answeredPingNs;
    private long silentNs;
    private long queuedNs;
    private long roundTripNs = Long.MAX_VALUE / 2;
    private long clockOffsetNs;
    private long clockSampledNs;

    Health(Response.Pong first, long nowNs) {
        clockOffsetNs = first.clientNs() - first.nodeNs();
        clockSampledNs = first.clientNs();
        onPong(first, nowNs);
    }

    void onPing() {
        awaitingPong = true;
    }

    /** Any byte shows that the node is there. On a slow link, a whole message may take longer than a silence. */
    void onBytes() {
        awaitingPong = false;
        silentNs = 0;
    }

    void onPong(Response.Pong pong, long nowNs) {
        serving = pong.serving();
        answeredPingNs = pong.clientNs();
        roundTripNs = Math.min(roundTripNs, nowNs - pong.clientNs());
        // The node read its clock after the ping left, so each pong gives a lower bound on the offset.
        long offsetNs = pong.clientNs() - pong.nodeNs();
        if (offsetNs - offsetAt(pong.clientNs()) > 0) {
            clockOffsetNs = offsetNs;
            clockSampledNs = pong.clientNs();
        }
    }

    /** Counts time in which this client was listening. */
    void listened(long elapsedNs, long oldestInputWaitNs) {
        queuedNs = oldestInputWaitNs;
        if (awaitingPong) {
            silentNs += elapsedNs;
        }
    }

    /** Whether the node has certainly read what was sent at this time. */
    boolean hasRead(long sentNs) {
        return answeredPingNs - sentNs > 0;
    }

    boolean isServing() {
        return serving;
    }

    /**
     * Whether the node has been silent for long enough to leave it. The client waits longer if inputs were already
     * queueing before the silence: the cluster is then probably overloaded, and copies sent to another site would add
     * to that.
     */
    boolean isSilent() {
        return silentNs - Timing.SLACK_NS
                >= roundTripNs + Math.clamp((queuedNs - silentNs) / 2, SILENCE_NS, Timing.FRESH_NS);
    }

    boolean isDead() {
        return silentNs >= Timing.DEAD_NS;
    }

    long roundTripNs() {
        return roundTripNs;
    }

    /** No less than the time since the node's monotonic clock read {@code nodeNs}. */
    long sinceNs(long nodeNs, long nowNs) {
        return Math.max(0, nowNs - (nodeNs + offsetAt(nowNs)));
    }

    private long offsetAt(long nowNs) {
        return clockOffsetNs - (nowNs - clockSampledNs) / DRIFT_DIVISOR;
    }
}
