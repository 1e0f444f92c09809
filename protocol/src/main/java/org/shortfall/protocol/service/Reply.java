package org.shortfall.protocol.service;

import java.util.function.Consumer;

/** Hears how one call ended. Exactly one method is called, on any thread, and it must not block. */
public interface Reply<T> {
    void succeed(T result);

    void fail(Failure failure);

    static <T> Reply<T> of(Consumer<T> onResult, Consumer<Failure> onFailure) {
        return new Reply<>() {
            @Override
            public void succeed(T result) {
                onResult.accept(result);
            }

            @Override
            public void fail(Failure failure) {
                onFailure.accept(failure);
            }
        };
    }

    /** A reply that hands its result to {@code next}, and its failure to this one. */
    default <U> Reply<U> after(Consumer<U> next) {
        return of(next, this::fail);
    }
}
