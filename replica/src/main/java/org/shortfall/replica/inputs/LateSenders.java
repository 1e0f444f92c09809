package org.shortfall.replica.inputs;

import java.util.HashMap;
import java.util.Map;
import org.shortfall.model.Timing;

/**
 * Finds the connections whose live trades wait outside this node: in a client's queue, a FIX gateway's, or a socket. A sender keeps only a
 * little work unanswered, so most of an overload waits there, and shows only in the trades' own times. Such a connection was once live, and
 * its trades have since gone on in the order of their times while falling behind the clock. A load or a resend of history does neither.
 */
final class LateSenders {
    private static final long NOT_LATE = Long.MIN_VALUE;

    /** A connection's trades since it was last live. */
    private static final class Run {
        long newestTradeNs;
        long advancedAtNs;
        /** The least by which this node's monotonic clock has been ahead of a trade's time. It leaves out the sender's usual delay. */
        long leastLagNs = Long.MAX_VALUE;

        long lateSinceNs = NOT_LATE;
    }

    private final Map<Long, Run> runs = new HashMap<>();

    void onBatch(long connection, LastTrade trade, long nowNs) {
        Run run = runs.get(connection);
        if (run != null && trade.timeNs() <= run.newestTradeNs && !trade.isLive()) {
            // Older trades with no new one among them are history, or the sender's clock has gone back.
            if (trade.timeNs() < run.newestTradeNs && nowNs - run.advancedAtNs > Timing.BACKLOG_AGE_NS) {
                runs.remove(connection);
            }
        } else if (trade.isLive()) {
            Run live = runs.computeIfAbsent(connection, _ -> new Run());
            live.leastLagNs = Math.min(live.leastLagNs, nowNs - trade.timeNs());
            live.lateSinceNs = NOT_LATE;
            advance(live, trade, nowNs);
        } else if (run != null && trade.timeNs() - run.newestTradeNs > Timing.BACKLOG_AGE_NS) {
            // A trade that is reported late after a quiet spell has not waited behind others.
            runs.remove(connection);
        } else if (run != null) {
            if (run.lateSinceNs == NOT_LATE && nowNs - trade.timeNs() - run.leastLagNs > LateInputs.LONGEST_WAIT_NS) {
                run.lateSinceNs = nowNs;
            }
            advance(run, trade, nowNs);
        }
    }

    /** One late burst does not count, as its sender has caught up by the time that it is seen. */
    boolean isAnyBehind(long nowNs) {
        runs.values().removeIf(run -> nowNs - run.advancedAtNs > Timing.DEAD_NS);
        return runs.values().stream()
                .anyMatch(run -> run.lateSinceNs != NOT_LATE
                        && run.advancedAtNs - run.lateSinceNs >= Timing.BURST_NS
                        && nowNs - run.advancedAtNs <= LateInputs.LONGEST_WAIT_NS);
    }

    private static void advance(Run run, LastTrade trade, long nowNs) {
        run.newestTradeNs = Math.max(run.newestTradeNs, trade.timeNs());
        run.advancedAtNs = nowNs;
    }
}
