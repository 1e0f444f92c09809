package org.shortfall.ledger;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Adds up the time that one thread spends on some work. No figure depends on it. */
final class Stopwatch {
    private final LongSupplier monotonicNs;
    private final AtomicLong elapsedNs = new AtomicLong();

    Stopwatch(LongSupplier monotonicNs) {
        this.monotonicNs = monotonicNs;
    }

    <T> T time(Supplier<T> work) {
        long startNs = monotonicNs.getAsLong();
        T result = work.get();
        elapsedNs.addAndGet(monotonicNs.getAsLong() - startNs);
        return result;
    }

    /** Returns the time since the last call. Any thread may call it. */
    long takeNs() {
        return elapsedNs.getAndSet(0);
    }
}
