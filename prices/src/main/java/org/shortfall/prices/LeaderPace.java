package org.shortfall.prices;

import java.util.Arrays;
import org.shortfall.model.Limits;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Watermark;

/**
 * Tells a follower how long to wait for its ticks to be journaled before it relays them to the leader. A leader that is
 * slow, or a ledger here that is behind, is no reason to send them: that would only slow both further. So while epochs
 * keep coming from the leader's own feeds, the wait is measured by when those were cut, and not by the clock.
 */
final class LeaderPace {
    /** How much later than here a tick may reach the leader's site without being sent there. */
    static final long FEED_SKEW_NS = 25 * Durations.MS;

    /**
     * How long relaying pauses for a new leader's first epoch. That epoch has every mark that the leader knows, and
     * usually comes within a few milliseconds of the election.
     */
    private static final long FIRST_EPOCH_NS = 50 * Durations.MS;

    private final long[] lastTurnsNs = new long[Limits.MAX_FEEDS];

    /** Every mark that the leader had at this local time has been journaled. */
    private long journaledUpToNs;

    private long ownFeedsAwaitedUntilNs;
    private long firstEpochAwaitedUntilNs;
    private long notAwaitedAtNs;

    LeaderPace(long nowNs) {
        Arrays.fill(lastTurnsNs, nowNs);
        journaledUpToNs = nowNs;
        ownFeedsAwaitedUntilNs = nowNs;
        firstEpochAwaitedUntilNs = nowNs;
        notAwaitedAtNs = nowNs;
    }

    void leaderChanged(long nowNs) {
        firstEpochAwaitedUntilNs = nowNs + FIRST_EPOCH_NS;
    }

    /**
     * Takes an epoch of the present leader's.
     *
     * @param cutAtNs in local time
     * @param intervalNs how long the leader says that its rounds take
     */
    void committed(Epoch epoch, long cutAtNs, long intervalNs, long nowNs) {
        if (epoch.marks().size() < Marks.MAX_SIZE) {
            firstEpochAwaitedUntilNs = nowNs;
        }
        for (Watermark watermark : epoch.watermarks()) {
            // Every other feed has a turn between two turns of this one, so all that the leader had at this feed's
            // previous turn is journaled. A feed that is seldom heard would hold that time back, so it is taken to be
            // at most two rounds ago.
            long provenNs = Math.max(lastTurnsNs[watermark.feed()], cutAtNs - 2 * intervalNs);
            journaledUpToNs = Math.max(journaledUpToNs, provenNs);
            lastTurnsNs[watermark.feed()] = cutAtNs;
            // A watermark this recent came from the leader's own feed, since a peer waits longer than this before it
            // relays one.
            if (epoch.cutAtNs() - watermark.heardAtNs() < FEED_SKEW_NS) {
                ownFeedsAwaitedUntilNs = nowNs + FEED_SKEW_NS + intervalNs;
            }
        }
    }

    /**
     * Whether relaying should pause for a new leader's first epoch. The total pause is bounded, so that a run of
     * elections can't stop relaying for ever.
     */
    boolean awaitsFirstEpoch(long nowNs) {
        if (nowNs - firstEpochAwaitedUntilNs < 0 && nowNs - notAwaitedAtNs < Durations.FRESH) {
            return true;
        }
        notAwaitedAtNs = nowNs;
        return false;
    }

    /** Returns a time such that any tick which arrived by then, and is still not journaled, should be relayed. */
    long dueNs(long intervalNs, long roundTripNs, long nowNs) {
        // Time for the leader to get a tick, cut it, commit it (through this site, at worst) and say so.
        long tripNs = FEED_SKEW_NS + intervalNs + Math.min(roundTripNs, Durations.FRESH) * 3 / 2;
        if (nowNs - ownFeedsAwaitedUntilNs >= 0) {
            return nowNs - tripNs;
        }
        // However far behind this site's ledger is, a tick leaves in time for such a trip before it is too old.
        long longestNs = Math.max(tripNs, Durations.FRESH - tripNs);
        return Math.clamp(journaledUpToNs - FEED_SKEW_NS, nowNs - longestNs, nowNs - tripNs);
    }
}
