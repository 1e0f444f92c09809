package org.shortfall.model;

import org.jspecify.annotations.Nullable;

/**
 * Gives an instrument a new name. The old one stays as an {@link Alias}, so inputs and ticks may use either.
 *
 * @param effectiveNs as for an alias
 * @param type needed only if the new name is defined as a stock of its own, with other terms
 */
public record SymbolChange(
        String instrument,
        String newSymbol,
        @Added long effectiveNs,

        @Added(since = Version.V6) @Nullable Type type) implements Input.ForEveryShard {
    public enum Type {
        /** Both names are one company's, which keeps its terms. */
        RENAME,
        /** The new name is another company's, whose shares and terms the holders get. */
        MERGER
    }

    public SymbolChange {
        Alias.requireOther("new_symbol", newSymbol, instrument);
        Limits.whole("effective", effectiveNs, 0, Long.MAX_VALUE - 1);
    }

    public SymbolChange(String instrument, String newSymbol) {
        this(instrument, newSymbol, 0);
    }

    public SymbolChange(String instrument, String newSymbol, long effectiveNs) {
        this(instrument, newSymbol, effectiveNs, null);
    }
}
