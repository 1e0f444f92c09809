package org.shortfall.margin.accounts;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** An account's {@link PastLot}s that are not zero. */
final class PastLots {
    private static final Comparator<PastLot> ORDER = Comparator.comparingInt(PastLot::instrument)
            .thenComparingInt(PastLot::book)
            .thenComparingInt(PastLot::split);

    private final NavigableSet<PastLot> lots = new TreeSet<>(ORDER);

    Collection<PastLot> all() {
        return lots;
    }

    List<PastLot> of(int instrument) {
        return List.copyOf(lots.subSet(
                new PastLot(instrument, 0, 0, BigDecimal.ZERO), new PastLot(instrument + 1, 0, 0, BigDecimal.ZERO)));
    }

    BigDecimal quantity(int instrument, int book, int split) {
        PastLot none = new PastLot(instrument, book, split, BigDecimal.ZERO);
        PastLot found = lots.ceiling(none);
        return found != null && ORDER.compare(found, none) == 0 ? found.quantity() : BigDecimal.ZERO;
    }

    void put(PastLot lot) {
        lots.remove(lot);
        if (lot.quantity().signum() != 0) {
            lots.add(lot);
        }
    }
}
