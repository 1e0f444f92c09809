package org.shortfall.model;

/**
 * Gives an instrument a new name. The old one stays as an {@link Alias}, so inputs and ticks may use either.
 *
 * @param effectiveNs as for an alias
 */
public record SymbolChange(
        String instrument, String newSymbol, @Added long effectiveNs) implements Input.ForEveryShard {
    public SymbolChange {
        Alias.requireOther("new_symbol", newSymbol, instrument);
        Limits.whole("effective", effectiveNs, 0, Long.MAX_VALUE - 1);
    }

    public SymbolChange(String instrument, String newSymbol) {
        this(instrument, newSymbol, 0);
    }
}
