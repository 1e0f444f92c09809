package org.shortfall.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Says when a feed next sends. One that is very busy sends less often, since its epochs are far apart in any case. */
final class FlushPace {
    /** Counted once for each node that is sent the tick. */
    static final long VERY_BUSY_TICKS_PER_S = 2_500_000;

    /** With this many instruments, a tick misses the cache at every stage, and epochs are far apart at a much lower rate. */
    static final int MANY_INSTRUMENTS = 1 << 16;

    private static final long VERY_BUSY_TICKS_PER_S_IF_MANY = 100_000;

    static final long VERY_BUSY_INTERVAL_NS = MILLISECONDS.toNanos(8);

    private final long usualIntervalNs;
    private long intervalNs;
    private long flushedNs;

    FlushPace(long usualIntervalNs, long nowNs) {
        this.usualIntervalNs = usualIntervalNs;
        intervalNs = usualIntervalNs;
        flushedNs = nowNs - 2 * usualIntervalNs;
    }

    /** Feeds that are not quiet all flush at the same moments, so that their messages share a packet. */
    long untilFlushNs(long nowNs) {
        boolean wasQuiet = nowNs - flushedNs >= 2 * intervalNs;
        return wasQuiet ? 0 : intervalNs - Math.floorMod(nowNs, intervalNs);
    }

    void flushed(long ticksSent, int instruments, long nowNs) {
        long limitPerS = instruments < MANY_INSTRUMENTS ? VERY_BUSY_TICKS_PER_S : VERY_BUSY_TICKS_PER_S_IF_MANY;
        boolean veryBusy = ticksSent * (SECONDS.toNanos(1) / limitPerS) > Math.max(usualIntervalNs, nowNs - flushedNs);
        intervalNs = veryBusy ? Math.max(usualIntervalNs, VERY_BUSY_INTERVAL_NS) : usualIntervalNs;
        flushedNs = nowNs;
    }
}
