package org.shortfall.client;

import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Joins the parts of one item, such as one for each shard. It succeeds only if all do, and ends only once all have. */
final class EveryShard<T> implements Handler<T> {
    private final Handler<T> whole;
    private final BinaryOperator<T> join;
    private int missing;
    private @Nullable T joined;
    private @Nullable ShortfallException failure;

    EveryShard(int parts, BinaryOperator<T> join, Handler<T> whole) {
        this.missing = parts;
        this.join = join;
        this.whole = whole;
    }

    @Override
    public void onResult(int index, T result) {
        joined = joined == null ? result : join.apply(joined, result);
        countEnd(index);
    }

    @Override
    public void onFailure(int index, ShortfallException cause) {
        // An unknown outcome anywhere makes the whole unknown.
        if (failure == null || cause.reason() == ShortfallException.Reason.UNAVAILABLE) {
            failure = cause;
        }
        countEnd(index);
    }

    private void countEnd(int index) {
        if (--missing > 0) {
            return;
        }
        if (failure != null) {
            whole.onFailure(index, joined == null ? failure : failure.despite("another shard has taken it"));
        } else if (joined != null) {
            whole.onResult(index, joined);
        }
    }
}
