package org.shortfall.protocol.service;

import java.util.function.Consumer;

/** Hears how one call ended. Exactly one method is called, on any thread, and it must not block. */
public interface Reply<T> {
    void succeed(T result);

    void fail(Failure failure);

    /** A reply that hands its result to {@code next}, and its failure to this one. */
    default <U> Reply<U> after(Consumer<U> next) {
        return new Reply<>() {
            @Override
            public void succeed(U result) {
                next.accept(result);
            }

            @Override
            public void fail(Failure failure) {
                Reply.this.fail(failure);
            }
        };
    }
}
