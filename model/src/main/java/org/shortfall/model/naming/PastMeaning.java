package org.shortfall.model.naming;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;

/**
 * What a name meant from the end of its previous span until {@code untilNs}, when a split or an adjustment changed that.
 *
 * @param terms those of the time, under a name of the time. Null if the name meant nothing that is defined
 */
public record PastMeaning(
        String name, long untilNs, @Nullable Instrument terms) {
    /** The end of a merged stock's span. Only a look-up with no time at all is led to its buyer. */
    public static final long FOR_GOOD = Long.MAX_VALUE;
}
