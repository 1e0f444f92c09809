package org.shortfall.replica.inputs;

import java.util.HashMap;
import java.util.Map;
import org.shortfall.model.Timing;

/**
 * Finds the connections whose live trades wait outside this node: in a client's queue, a FIX gateway's, or a socket. A sender keeps only a
 * little work unanswered, so most of an overload waits there, and shows only in the trades' own times. Such a connection was once live, and
 * its trades have since gone on in the order of their times while falling behind the clock. A load or a resend of history does neither.
 * A sender whose clock is slow differs from one with a queue in that it falls behind very gradually, or sends nothing once it has been answered.
 */
final class LateSenders {
    private static final long NOT_LATE = Long.MIN_VALUE;
    private static final long NOT_IDLE = Long.MIN_VALUE;

    /** Two clocks' rates differ by less than one part in this many. */
    private static final int DRIFT = 1000;

    /** A connection's trades since it was last live. */
    private static final class Run {
        long newestTradeNs;
        long advancedAtNs;
        /** How far this node's monotonic clock is ahead of a trade's time when the sender has no queue. */
        long usualLagNs;

        long lateSinceNs = NOT_LATE;
        long lastRequest;
        long sentAtNs;
        long idleSinceNs = NOT_IDLE;

        Run(long lagNs, long nowNs) {
            usualLagNs = lagNs;
            sentAtNs = nowNs;
        }
    }

    private final Map<Long, Run> runs = new HashMap<>();

    void onBatch(long connection, long request, LastTrade trade, long nowNs) {
        Run run = runs.get(connection);
        if (run != null) {
            allowForSlowClock(run, request, nowNs);
        }
        if (run != null && trade.timeNs() <= run.newestTradeNs && !trade.isLive()) {
            // Older trades with no new one among them are history, or the sender's clock has gone back.
            if (trade.timeNs() < run.newestTradeNs && nowNs - run.advancedAtNs > Timing.BACKLOG_AGE_NS) {
                runs.remove(connection);
            }
        } else if (trade.isLive()) {
            Run live = runs.computeIfAbsent(connection, _ -> new Run(nowNs - trade.timeNs(), nowNs));
            live.lateSinceNs = NOT_LATE;
            advance(live, trade, nowNs);
        } else if (run != null && trade.timeNs() - run.newestTradeNs > Timing.BACKLOG_AGE_NS) {
            // A trade that is reported late after a quiet spell has not waited behind others.
            runs.remove(connection);
        } else if (run != null) {
            if (run.lateSinceNs == NOT_LATE && nowNs - trade.timeNs() - run.usualLagNs > LateInputs.LONGEST_WAIT_NS) {
                run.lateSinceNs = nowNs;
            }
            advance(run, trade, nowNs);
        }
    }

    /** Call when a batch that was not live has been journaled. */
    void onOldBatchJournaled(long connection, long request, long nowNs) {
        Run run = runs.get(connection);
        if (run != null && run.lastRequest == request) {
            run.idleSinceNs = nowNs;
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

    /** A sender with a queue sends again as soon as it has been answered, so the time for which it does not is no part of any wait. */
    private static void allowForSlowClock(Run run, long request, long nowNs) {
        run.usualLagNs += (nowNs - run.sentAtNs) / DRIFT;
        if (run.idleSinceNs != NOT_IDLE && nowNs - run.idleSinceNs >= Timing.BURST_NS) {
            run.usualLagNs += nowNs - run.idleSinceNs;
            run.lateSinceNs = NOT_LATE;
        }
        run.lastRequest = request;
        run.sentAtNs = nowNs;
        run.idleSinceNs = NOT_IDLE;
    }

    private static void advance(Run run, LastTrade trade, long nowNs) {
        run.usualLagNs = Math.min(run.usualLagNs, nowNs - trade.timeNs());
        run.newestTradeNs = Math.max(run.newestTradeNs, trade.timeNs());
        run.advancedAtNs = nowNs;
    }
}
