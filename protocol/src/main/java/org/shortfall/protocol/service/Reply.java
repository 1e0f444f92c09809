package org.shortfall.protocol.service;

import java.util.function.Consumer;
import java.util.function.Function;

/** Hears how one call ended. Exactly one method is called, on any thread, and it must not block. */
public interface Reply<T> {
    void succeed(T result);

    /**
     * For a result that holds answers, whose ages were read at this time on the node's monotonic clock or after it. Only
     * the time since then need be added to them. A reply that has no use for it adds the whole call's.
     */
    default void succeed(T result, long agedAtNs) {
        succeed(result);
    }

    /** For a query that read replicated state. */
    default void succeed(T result, long agedAtNs, Envelope envelope) {
        succeed(result, agedAtNs);
    }

    void fail(Failure failure);

    /** Whether the caller has been told to send the call again, so that this copy should go no further. */
    default boolean isWithdrawn() {
        return false;
    }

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

    /** A reply that hands this one its result once it has been converted. */
    default <U> Reply<U> from(Function<U, T> convert) {
        Reply<T> target = this;
        return new Reply<>() {
            @Override
            public void succeed(U result) {
                target.succeed(convert.apply(result));
            }

            @Override
            public void succeed(U result, long agedAtNs) {
                target.succeed(convert.apply(result), agedAtNs);
            }

            @Override
            public void succeed(U result, long agedAtNs, Envelope envelope) {
                target.succeed(convert.apply(result), agedAtNs, envelope);
            }

            @Override
            public void fail(Failure failure) {
                target.fail(failure);
            }

            @Override
            public boolean isWithdrawn() {
                return target.isWithdrawn();
            }
        };
    }

    /** A reply that hands its result to {@code next}, and its failure to this one. */
    default <U> Reply<U> after(Consumer<U> next) {
        return of(next, this::fail);
    }
}
