package org.shortfall.model.span;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Limits;

/**
 * How a file or one of its parts was read, and what its arrays stand for.
 *
 * @param rateClass the one that the load named, or {@link #MAINTENANCE}
 * @param bases one for each series, in the same order
 */
public record SpanReading(int rateClass, List<Basis> bases) {
    /** The load named no rate class, and the file has only one maintenance requirement. */
    public static final int MAINTENANCE = 0;

    public SpanReading {
        bases = List.copyOf(bases);
    }

    /**
     * What the arrays of one series are for. Figures are {@link Decimals}, and zero if the file states none.
     *
     * @param size the contract value factor, which turns the file's price into a contract's value
     * @param price a future's
     * @param deltaPeriod that of the future which an option delivers, or null if the series' own counts
     * @param unimplemented what the file asks for this series alone and Shortfall lacks
     */
    public record Basis(long size, long price, @Nullable String deltaPeriod, List<String> unimplemented) {
        public static final Basis UNSTATED = new Basis(0, 0, null, List.of());

        public Basis {
            Limits.whole("a SPAN contract's size", size, 0, Long.MAX_VALUE);
            unimplemented = List.copyOf(unimplemented);
        }
    }
}
