package org.shortfall.margin;

import java.util.List;

/**
 * All that a valuation needs to know about one instrument.
 *
 * @param scenarios an option's gain per unit at the ten points; empty if it has no vector yet
 * @param overridden the mark is an operator's
 */
public record Listing(Terms terms, long mark, List<Long> scenarios, boolean overridden) {
    public Listing withMark(long newMark) {
        return new Listing(terms, newMark, scenarios, overridden);
    }
}
