package org.shortfall.fix;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Notes when the machine kept the tests from running: a sleeping thread woke late, or the host stole a core. No code can keep a bound in
 * real time without a core, so a test of such a bound leaves those moments out. A machine with time to spare has none.
 */
public final class Stalls implements AutoCloseable {
    private static final Path STAT = Path.of("/proc/stat");
    private static final int STOLEN_COLUMN = 8;
    private static final int TICK_MS = 10;
    private static final int LEAST_STALL_MS = 20;

    private final long startNs = System.nanoTime();
    private final BitSet stalledMs = new BitSet();
    private volatile int watchedToMs;
    private volatile boolean isClosed;
    private final Thread watcher = Thread.ofPlatform().daemon().name("stalls").start(this::watch);

    /** How much of the time since this reading of {@link System#nanoTime} was lost. */
    public Duration lostSince(long sinceNs) {
        return lostBetween(sinceNs, System.nanoTime());
    }

    /** How much of it was not. */
    public Duration runSince(long sinceNs) {
        long nowNs = System.nanoTime();
        return Duration.ofNanos(nowNs - sinceNs).minus(lostBetween(sinceNs, nowNs));
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private Duration lostBetween(long fromNs, long toNs) {
        // The caller may have woken from a stall before the watcher.
        while (watchedToMs < msAt(toNs) && watcher.isAlive()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        synchronized (stalledMs) {
            return Duration.ofMillis(stalledMs.get(msAt(fromNs), msAt(toNs)).cardinality());
        }
    }

    private void watch() {
        long[] before = stolenTicks();
        while (!isClosed) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TICK_MS));
            long[] stolen = stolenTicks();
            int nowMs = msAt(System.nanoTime());
            long lostMs = (long) nowMs - watchedToMs - TICK_MS;
            for (int core = 0; core < Math.min(before.length, stolen.length); core++) {
                lostMs = Math.max(lostMs, TICK_MS * (stolen[core] - before[core]));
            }
            if (lostMs >= LEAST_STALL_MS) {
                synchronized (stalledMs) {
                    stalledMs.set((int) Math.max(0, nowMs - lostMs), nowMs);
                }
            }
            before = stolen;
            watchedToMs = nowMs;
        }
    }

    private int msAt(long timeNs) {
        return (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(timeNs - startNs));
    }

    /** By core. Only Linux tells. */
    private static long[] stolenTicks() {
        try {
            return !Files.exists(STAT)
                    ? new long[0]
                    : Files.readAllLines(STAT).stream()
                            .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
                            .mapToLong(line -> Long.parseLong(line.split(" ", -1)[STOLEN_COLUMN]))
                            .toArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
