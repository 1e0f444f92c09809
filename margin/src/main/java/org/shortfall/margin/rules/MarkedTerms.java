package org.shortfall.margin.rules;

import java.util.List;

/**
 * All that a valuation needs to know about one instrument.
 *
 * @param scenarios an option's gain per unit at the ten points; empty if it has no vector yet
 * @param overridden the mark is an operator's
 */
public record MarkedTerms(Terms terms, long mark, List<Long> scenarios, boolean overridden) {
    public MarkedTerms withMark(long newMark) {
        return new MarkedTerms(terms, newMark, scenarios, overridden);
    }
}
