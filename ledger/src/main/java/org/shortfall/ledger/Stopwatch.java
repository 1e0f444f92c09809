package org.shortfall.ledger;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Adds up the time that one thread spends on epochs. No figure depends on it. */
final class Stopwatch {
    private final LedgerListener listener;
    private final AtomicLong elapsedNs = new AtomicLong();

    Stopwatch(LedgerListener listener) {
        this.listener = listener;
    }

    <T> T time(Supplier<T> work) {
        long startNs = listener.monotonicNs();
        T result = listener.workOnEpoch(work);
        elapsedNs.addAndGet(listener.monotonicNs() - startNs);
        return result;
    }

    /** Returns the time since the last call. Any thread may call it. */
    long takeNs() {
        return elapsedNs.getAndSet(0);
    }
}
