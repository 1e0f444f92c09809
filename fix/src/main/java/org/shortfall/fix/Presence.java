package org.shortfall.fix;

import java.time.Duration;
import java.util.function.IntConsumer;
import org.shortfall.model.SessionReport;
import org.shortfall.model.SessionReport.State;

/** Sends a session's {@linkplain SessionReport reports}, each once all that was received before it is saved. */
final class Presence {
    private static final long RENEW_AFTER_NS = Duration.ofMillis(500).toNanos();

    /** A session whose fills take longer than this to be saved has not caught up. */
    private static final long MOST_BEHIND_NS = Duration.ofMillis(2500).toNanos();

    private final Pipeline pipeline;
    private final IntConsumer sendOnce;
    private long renewedNs = System.nanoTime() - RENEW_AFTER_NS;
    private boolean isRenewing;
    private int logons;

    /** A renewal goes by {@code sendOnce}. The next one replaces it if it is lost, and no fill waits for it. */
    Presence(Pipeline pipeline, IntConsumer sendOnce) {
        this.pipeline = pipeline;
        this.sendOnce = sendOnce;
    }

    synchronized void onLogon(int number) {
        logons++;
        pipeline.add(new Pipeline.Tell(State.LOGGED_ON, number));
    }

    /** Called many times a second while nothing is missing, with the time at which the counterparty was last there. */
    synchronized void onCaughtUp(long aliveNs, int next) {
        long nowNs = System.nanoTime();
        if (!isRenewing && aliveNs - renewedNs > 0 && nowNs - renewedNs >= RENEW_AFTER_NS) {
            isRenewing = true;
            renewedNs = nowNs;
            pipeline.add(new Pipeline.Then(() -> renew(next)));
        }
    }

    private synchronized void renew(int next) {
        isRenewing = false;
        if (System.nanoTime() - renewedNs < MOST_BEHIND_NS) {
            sendOnce.accept(next);
        }
    }

    /** The Logout is confirmed only once every shard knows of it, so that the node's death just after flags nobody. */
    synchronized void onLogout(Runnable confirm) {
        int ending = logons;
        pipeline.add(new Pipeline.Then(() -> logOutIfStill(ending, confirm)));
    }

    private synchronized void logOutIfStill(int ending, Runnable confirm) {
        if (ending == logons) {
            pipeline.add(new Pipeline.Tell(State.LOGGED_OUT, 0));
        }
        pipeline.add(new Pipeline.Then(confirm));
    }
}
