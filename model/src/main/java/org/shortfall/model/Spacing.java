package org.shortfall.model;

import java.util.function.LongSupplier;

/**
 * Keeps sends some way apart, so that what arrives in between shares a packet. The first after a quiet spell waits for
 * nothing. Confined to one thread.
 */
public final class Spacing {
    /** Runs a task later, on the same thread. */
    public interface Timer {
        void after(long delayNs, Runnable task);
    }

    private final Clock clock;
    private final Timer timer;
    private final LongSupplier send;
    private long allowedAtNs;
    private boolean waiting;

    /** @param send sends all that is ready, and returns how long to hold the next send back */
    public Spacing(Clock clock, Timer timer, LongSupplier send) {
        this.clock = clock;
        this.timer = timer;
        this.send = send;
        allowedAtNs = clock.monotonicNs();
    }

    /** Sends now, or as soon as it may. */
    public void request() {
        if (waiting) {
            return;
        }
        long nowNs = clock.monotonicNs();
        if (nowNs - allowedAtNs >= 0) {
            allowedAtNs = nowNs + send.getAsLong();
        } else {
            waiting = true;
            timer.after(allowedAtNs - nowNs, () -> {
                waiting = false;
                request();
            });
        }
    }
}
