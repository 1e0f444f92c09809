package org.shortfall.margin.engine;

import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.DollarFloors;
import org.shortfall.margin.rules.Terms;

/** Knows which of a book's instruments have {@link DollarFloors} that move with an exchange rate, and converts each rate's floors once. */
final class ConvertedFloors {
    private record AtRate(long rate, DollarFloors floors) {}

    private final Instruments instruments;
    private final Int2ObjectHashMap<IntHashSet> byCurrency = new Int2ObjectHashMap<>();

    /** By currency, and then by the multiplier of the instrument or its underlying. */
    private final Int2ObjectHashMap<Long2ObjectHashMap<AtRate>> latest = new Int2ObjectHashMap<>();

    ConvertedFloors(Instruments instruments) {
        this.instruments = instruments;
    }

    void define(int instrument, @Nullable Terms old, Terms terms) {
        IntHashSet before = old == null ? null : byCurrency.get(old.currency());
        if (before != null) {
            before.remove(instrument);
        }
        if (terms.currency() != Terms.USD) {
            byCurrency
                    .computeIfAbsent(terms.currency(), (int _) -> new IntHashSet())
                    .add(instrument);
        }
    }

    /** False for an instrument whose underlying or currency is not defined yet, as nobody can hold it. */
    boolean areConverted(int instrument) {
        Terms terms = instruments.terms(instrument);
        return instruments.isResolved(instrument)
                && DollarFloors.areConverted(instruments.version(), terms, instruments.terms(terms.head(instrument)));
    }

    /** At the latest exchange rate. */
    DollarFloors of(int instrument) {
        if (!areConverted(instrument)) {
            return DollarFloors.AS_STATED;
        }
        Terms terms = instruments.terms(instrument);
        long rate = terms.currency() == Terms.USD ? 0 : instruments.mark(terms.currency());
        int head = terms.head(instrument);
        long multiplier =
                instruments.isStock(head) ? instruments.terms(head).multiplier().hundredMillionths() : 0;
        Long2ObjectHashMap<AtRate> known =
                latest.computeIfAbsent(terms.currency(), (int _) -> new Long2ObjectHashMap<>());
        AtRate found = known.get(multiplier);
        if (found == null || found.rate != rate) {
            found = new AtRate(rate, DollarFloors.of(instruments, instrument));
            known.put(multiplier, found);
        }
        return found.floors;
    }

    /** Visits each instrument whose floors follow one of these marks. */
    void forEachFollowing(InstrumentSet moved, IntConsumer visitor) {
        byCurrency.forEachInt((currency, quotedInIt) -> {
            if (instruments.isDefined(currency) && moved.has(currency)) {
                quotedInIt.forEachInt(instrument -> {
                    if (areConverted(instrument)) {
                        visitor.accept(instrument);
                    }
                });
            }
        });
    }
}
