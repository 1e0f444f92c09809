package org.shortfall.prices;

import org.shortfall.model.Timing;

/**
 * Tells a follower how long to wait for its ticks to be journaled before it relays them. It never waits for its own ledger,
 * as the other sites call their answers fresh meanwhile. The feeds that the leader has asked for don't wait at all.
 */
final class LeaderPace {
    /** How much later than here a tick may reach the leader's site without being sent there. */
    static final long FEED_SKEW_NS = 25 * Durations.MS;

    /** A site that can't see the journal relays no faster than this, unless a tick would then wait over a longest round. */
    static final long BLIND_MARKS_PER_S = 400_000;

    /**
     * The time allowed for each of an epoch's marks to be cut, encoded and applied, with room for a burst. Without it the epochs of a wide
     * book would always seem late, and relaying all of their ticks would double the work of every desk.
     */
    private static final long NS_PER_MARK = 500;

    private long intervalNs;
    private long markWorkNs;
    private long roundTripNs;
    private long lastCutAtNs;
    private long lastDelayNs;
    private long relayedBlindlyAtNs;
    private long marksRelayedSince;
    private long firstEpochAwaitedUntilNs;
    private long notAwaitedAtNs;
    private long wantedFeeds;
    private long wantedAtNs;

    LeaderPace(long nowNs) {
        lastCutAtNs = nowNs;
        relayedBlindlyAtNs = nowNs;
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
    void committed(long cutAtNs, int marks, boolean isWhole, long nowNs) {
        markWorkNs = marks * NS_PER_MARK;
        lastCutAtNs = cutAtNs;
        lastDelayNs = nowNs - cutAtNs;
        if (isWhole) {
            firstEpochAwaitedUntilNs = nowNs;
        }
    }

    /** How long after its cut this site applied the latest epoch. */
    long lastDelayNs() {
        return lastDelayNs;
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

    /** Whether this site has applied no recent epoch, so that the journal can't tell it which ticks the leader has. */
    boolean areEpochsOverdue(long nowNs) {
        return nowNs - lastCutAtNs > tripNs() + Timing.ROUND_NS;
    }

    /**
     * Returns a time such that any tick which was sealed by then, and is not known to be journaled, should be relayed.
     *
     * @param isBlind epochs are expected and overdue, so waiting would tell this site nothing. It then relays all that it
     *     has, but pauses after a large relay, so that a busy feed is conflated and does not slow it further
     */
    long dueNs(boolean isBlind, long betweenSealsNs, long nowNs) {
        long pauseNs = Math.min(Timing.ROUND_NS, marksRelayedSince * (Durations.SECOND / BLIND_MARKS_PER_S));
        if (isBlind && nowNs - relayedBlindlyAtNs >= pauseNs) {
            marksRelayedSince = 0;
            relayedBlindlyAtNs = nowNs;
        }
        // A seal's first tick came just after the seal before it.
        return isBlind ? relayedBlindlyAtNs : nowNs - tripNs() + betweenSealsNs;
    }

    void relayed(int marks) {
        marksRelayedSince += marks;
    }

    /** Time for the leader to get a tick, cut it, commit it (through this site, at worst) and say so. */
    long tripNs() {
        return FEED_SKEW_NS + intervalNs + markWorkNs + roundTripNs * 3 / 2;
    }
}
