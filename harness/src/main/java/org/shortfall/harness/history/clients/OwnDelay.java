package org.shortfall.harness.history.clients;

import static org.shortfall.harness.history.judge.TickScript.MS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How long this process may take between the Java client's ageing of an answer and the checker's look at it. Only time in which the
 * process ran counts, since its own stall would otherwise pass for a false age. Any thread may call it.
 */
public final class OwnDelay {
    private static final long ALLOWED_NS = 500 * MS;

    /** Each {@link Pulse} reads the clock five times in this time, so the rest of a longer silence was a stall. */
    private static final long LONGEST_STEP_NS = 50 * MS;

    private record Moment(long atNs, long ranNs) {}

    private final Queue<Moment> recent = new ArrayDeque<>();
    private Moment latest = new Moment(0, 0);
    private long earliestNs = -ALLOWED_NS;

    synchronized void onRunning(long nowNs) {
        if (nowNs - latest.atNs >= MS) {
            latest = new Moment(nowNs, latest.ranNs + Math.min(nowNs - latest.atNs, LONGEST_STEP_NS));
            recent.add(latest);
            while (latest.ranNs - recent.element().ranNs >= ALLOWED_NS) {
                earliestNs = recent.remove().atNs;
            }
        }
    }

    /** The earliest time at which the client may have aged an answer that is looked at now. */
    synchronized long earliestNs(long nowNs) {
        return Math.min(earliestNs, nowNs - ALLOWED_NS);
    }
}
