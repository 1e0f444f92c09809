package org.shortfall.prices;

import java.util.BitSet;
import java.util.function.LongPredicate;
import org.shortfall.protocol.FeedMessage.Ticks;

/**
 * Ticks of defined instruments that reached this site together, or were conflated together. Ticks are dropped from it
 * as they are journaled.
 */
final class Arrival {
    private final long feeds;
    private final long moves;
    private Ticks ticks;

    /** @param feeds a mask of the feeds that the instruments are on, by these assignments */
    Arrival(Ticks ticks, long feeds, FeedAssignments assignments) {
        this.ticks = ticks;
        this.feeds = feeds;
        moves = assignments.moves();
    }

    Ticks ticks() {
        return ticks;
    }

    boolean isEmpty() {
        return ticks.size() == 0;
    }

    /** A mask that includes every feed that these instruments are on now. */
    long feeds(FeedAssignments assignments) {
        return moves == assignments.moves() ? feeds : FeedAssignments.ALL_FEEDS;
    }

    /**
     * Whether any tick here may be dated at or before its feed's limit. A false answer is certain, and lets the caller
     * skip the whole arrival.
     */
    boolean isDueBy(long[] limitByFeedNs, FeedAssignments assignments) {
        return ticks.earliestNs() <= latestLimitNs(limitByFeedNs, assignments);
    }

    long latestLimitNs(long[] limitByFeedNs, FeedAssignments assignments) {
        long limitNs = Long.MIN_VALUE;
        for (long rest = feeds(assignments); rest != 0; rest &= rest - 1) {
            limitNs = Math.max(limitNs, limitByFeedNs[Long.numberOfTrailingZeros(rest)]);
        }
        return limitNs;
    }

    Arrival only(LongPredicate byTimeNs, FeedAssignments assignments) {
        BitSet rows = new BitSet();
        for (int row = 0; row < ticks.size(); row++) {
            rows.set(row, byTimeNs.test(ticks.timeNs(row)));
        }
        return new Arrival(ticks.only(rows), feeds(assignments), assignments);
    }

    Arrival dropJournaled(MarkTable table) {
        return dropJournaled(table, Long.MAX_VALUE);
    }

    Arrival dropJournaled(MarkTable table, long upToNs) {
        ticks = table.unjournaled(ticks, upToNs);
        return this;
    }
}
