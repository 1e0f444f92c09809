package org.shortfall.ledger.actions;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.shortfall.margin.engine.Book;

/**
 * Expiries that share one visit to their holders, since thousands of options expire together. The visit waits until
 * the end of their body.
 */
public final class Settlements {
    private final Map<Integer, Settlement> byInstrument = new HashMap<>();
    private final BitSet instruments = new BitSet();

    public void add(Settlement settlement) {
        byInstrument.put(settlement.instrument(), settlement);
        instruments.set(settlement.instrument());
    }

    public boolean isEmpty() {
        return byInstrument.isEmpty();
    }

    public void closeAll(Book book) {
        for (Book.Holder holder : book.holders(instruments)) {
            Objects.requireNonNull(byInstrument.get(holder.lot().instrument()))
                    .close(book, holder.account(), holder.lot().book());
        }
    }
}
