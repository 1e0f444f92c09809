package org.shortfall.consensus;

/**
 * The time that this node has been awake. A jump between two calls means that the node itself was paused, and says
 * nothing about its peers, so timers run on this clock. Stamps, which bound staleness, and the wait for a pair use real time.
 */
final class AwakeClock {
    static final long MS = 1_000_000;
    static final long HEARTBEAT_NS = 8 * MS;

    /** The interval between heartbeats while no entries are being appended. */
    static final long IDLE_HEARTBEAT_NS = 32 * MS;
    /** The time of an event that has not happened. It is so far in the past that every timer counts it as expired. */
    static final long NEVER = Long.MIN_VALUE / 2;

    private static final long LATENESS_NS = 4 * MS;

    private final long startNs;
    private final long slackNs;
    private long realNs;
    private long awakeNs;
    private long wakeAtNs;
    private long lastStamp;

    AwakeClock(long nowNs, long slackNs) {
        this.slackNs = slackNs;
        startNs = nowNs;
        realNs = nowNs;
    }

    /** Returns the real time since the last call. */
    long advanceTo(long nowNs) {
        long stepNs = Math.max(0, nowNs - realNs);
        realNs += stepNs;
        awakeNs += Math.min(stepNs, Math.max(HEARTBEAT_NS, wakeAtNs - awakeNs) + LATENESS_NS);
        return stepNs;
    }

    long now() {
        return awakeNs;
    }

    /** The real time since this node started, pauses included. */
    long upNs() {
        return realNs - startNs;
    }

    /** See {@link Settings#slackNs}. */
    long slackNs() {
        return slackNs;
    }

    long since(long awakeAtNs) {
        return awakeNs - awakeAtNs;
    }

    /**
     * Returns the host's time at which this clock will have the given reading. Sleeping until then is expected, so it
     * is not counted as a pause.
     */
    long sleepUntil(long awakeAtNs) {
        wakeAtNs = awakeAtNs;
        return realNs + Math.max(0, awakeAtNs - awakeNs);
    }

    /** Returns a stamp, which identifies the present moment in a message. Stamps start at 1 and rise strictly. */
    long stamp() {
        lastStamp = Math.max(nextStamp(), realNs - startNs);
        return lastStamp;
    }

    /** Returns a value that is above every stamp issued so far, and no higher than any later one. */
    long nextStamp() {
        return lastStamp + 1;
    }

    long realNsOf(long stamp) {
        return startNs + Math.min(stamp, realNs - startNs);
    }

    long ageNs(long stamp) {
        return realNs - realNsOf(stamp);
    }
}
