package org.shortfall.replica;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Adds up the CPU that any threads spend on one kind of work. Each count takes two system calls, so give it slices, not rows. */
public final class CpuCounter {
    private final LongSupplier threadCpuNs;
    private final LongAdder totalNs = new LongAdder();

    /** @param threadCpuNs the CPU time of the thread that calls it */
    public CpuCounter(LongSupplier threadCpuNs) {
        this.threadCpuNs = threadCpuNs;
    }

    public <T> T count(Supplier<T> work) {
        long beforeNs = threadCpuNs.getAsLong();
        T result = work.get();
        totalNs.add(threadCpuNs.getAsLong() - beforeNs);
        return result;
    }

    public long totalNs() {
        return totalNs.sum();
    }
}
