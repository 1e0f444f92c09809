package org.shortfall.audit;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Threads that the host lends for a long calculation. */
@FunctionalInterface
public interface LentThreads {
    /** Only the caller's own thread. */
    LentThreads NONE = Runnable::run;

    /** Runs the task once on each thread, and returns when all have ended. */
    void runOnEach(Runnable task);

    /** Shares out the rows from 0 to {@code count}. Each thread makes a consumer of its own, and takes a row at a time. */
    default void share(int count, Supplier<IntConsumer> consumers) {
        AtomicInteger next = new AtomicInteger();
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        runOnEach(() -> {
            try {
                IntConsumer consumer = consumers.get();
                for (int row = next.getAndIncrement(); row < count; row = next.getAndIncrement()) {
                    consumer.accept(row);
                }
            } catch (RuntimeException e) {
                // If it were thrown here, the caller might let the rows go while other threads still read them.
                failure.set(e);
            }
        });
        if (failure.get() != null) {
            throw failure.get();
        }
    }
}
