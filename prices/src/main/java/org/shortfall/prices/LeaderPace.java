package org.shortfall.prices;

import org.shortfall.model.Timing;

/**
 * Tells a follower how long to wait for its ticks to be journaled before it relays them. It never waits for its own ledger,
 * as the other sites call their answers fresh meanwhile. The feeds that the leader has asked for don't wait at all.
 */
final class LeaderPace {
    /** How much later than here a tick may reach the leader's site without being sent there. */
    static final long FEED_SKEW_NS = 25 * Durations.MS;

    private long intervalNs;
    private long roundTripNs;
    private long lastCutAtNs;
    private long firstEpochAwaitedUntilNs;
    private long notAwaitedAtNs;
    private long wantedFeeds;
    private long wantedAtNs;

    LeaderPace(long nowNs) {
        lastCutAtNs = nowNs;
        firstEpochAwaitedUntilNs = nowNs;
        notAwaitedAtNs = nowNs;
    }

    /** Takes the latest word on how long the leader's rounds are, and how far away it is. */
    void follow(long leadersIntervalNs, long leadersRoundTripNs) {
        intervalNs = leadersIntervalNs;
        roundTripNs = Math.min(leadersRoundTripNs, Timing.FRESH_NS);
    }

    /** A new leader's first epoch has every mark that it knows, and usually comes at once, so relaying pauses for it. */
    void leaderChanged(long nowNs) {
        firstEpochAwaitedUntilNs = nowNs + EpochPacer.LONGEST_NS;
        wantedFeeds = 0;
    }

    /**
     * Takes an epoch of the present leader's.
     *
     * @param cutAtNs in local time
     * @param isWhole false if the rest of its marks follow in another
     */
    void committed(long cutAtNs, boolean isWhole, long nowNs) {
        lastCutAtNs = cutAtNs;
        if (isWhole) {
            firstEpochAwaitedUntilNs = nowNs;
        }
    }

    /** The total pause is bounded, so that a run of elections can't stop relaying for ever. */
    boolean awaitsFirstEpoch(long nowNs) {
        if (nowNs - firstEpochAwaitedUntilNs < 0 && nowNs - notAwaitedAtNs < Timing.FRESH_NS) {
            return true;
        }
        notAwaitedAtNs = nowNs;
        return false;
    }

    void leaderWants(long feeds, long nowNs) {
        wantedFeeds = feeds;
        wantedAtNs = nowNs;
    }

    /** A mask of the feeds that the leader lacks. It asks again at each offer for as long as it does. */
    long wantedFeeds(long nowNs) {
        return nowNs - wantedAtNs < tripNs() ? wantedFeeds : 0;
    }

    /** Returns a time such that the leader should have, when an offer sent now reaches it, what this site had then. */
    long offeredNs(long nowNs) {
        return nowNs + roundTripNs / 2 - FEED_SKEW_NS - intervalNs;
    }

    /**
     * Returns a time such that any tick which arrived by then, and is not known to be journaled, should be relayed. While
     * the epochs that this site applies are overdue, waiting would tell it nothing.
     *
     * @param expectsEpoch false if the shard may simply be idle
     */
    long dueNs(boolean expectsEpoch, long nowNs) {
        return expectsEpoch && nowNs - lastCutAtNs > tripNs() + Timing.ROUND_NS ? nowNs : nowNs - tripNs();
    }

    /** Time for the leader to get a tick, cut it, commit it (through this site, at worst) and say so. */
    long tripNs() {
        return FEED_SKEW_NS + intervalNs + roundTripNs * 3 / 2;
    }
}
