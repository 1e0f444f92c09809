package org.shortfall.ledger.market;

import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;

/** How many options have each underlying, right, strike and expiry. It only saves a search, so keys may collide, and it is not stored. */
final class SeriesCounts {
    private static final int MIXER = 0x9E3779B1;

    private final Int2IntCounterMap counts = new Int2IntCounterMap(0);

    void replace(@Nullable Terms old, Terms terms) {
        if (old != null && old.isOfOneSeriesWith(terms)) {
            return;
        }
        if (old != null && old.kind().isOption()) {
            counts.decrementAndGet(keyOf(old));
        }
        if (terms.kind().isOption()) {
            counts.incrementAndGet(keyOf(terms));
        }
    }

    boolean mayHaveTwin(Terms option) {
        return counts.get(keyOf(option)) > 1;
    }

    private static int keyOf(Terms option) {
        int key = (option.underlying() * MIXER + option.expiryDay()) * MIXER + Long.hashCode(option.strike());
        return option.kind() == Kind.PUT ? ~key : key;
    }
}
