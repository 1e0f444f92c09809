package org.shortfall.cli.csv;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Makes the next of a series on a thread of its own, while the caller uses the last. */
final class Ahead<T> implements Supplier<T>, AutoCloseable {
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("csv-", 0).factory());
    private final Supplier<T> maker;
    private CompletableFuture<T> next;

    Ahead(Supplier<T> maker) {
        this.maker = maker;
        next = CompletableFuture.supplyAsync(maker, thread);
    }

    @Override
    public T get() {
        try {
            T made = next.join();
            next = CompletableFuture.supplyAsync(maker, thread);
            return made;
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Waits for the one that is being made. */
    @Override
    public void close() {
        thread.close();
    }
}
