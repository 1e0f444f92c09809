package org.shortfall.ledger;

import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** What a pass found in all partitions. Sorting a whole shard takes many milliseconds, so its first reader does it. */
final class Findings extends AbstractList<Valuation> implements RandomAccess {
    /** A valuation with the account's id, which orders accounts alike on every replica. */
    record Row(int id, Valuation valuation, BigDecimal excess) {
        Row(int id, Valuation valuation) {
            this(id, valuation, valuation.margin().excess());
        }
    }

    static final Comparator<Row> BY_ID = Comparator.comparingInt(Row::id);
    static final Comparator<Row> WORST_FIRST =
            Comparator.comparing(Row::excess).thenComparing(row -> row.valuation.account());

    private final List<List<Row>> byPartition;
    private final Comparator<Row> order;
    private final int size;
    private @Nullable List<Valuation> sorted;

    Findings(List<List<Row>> byPartition, Comparator<Row> order) {
        this.byPartition = byPartition;
        this.order = order;
        size = byPartition.stream().mapToInt(List::size).sum();
    }

    synchronized List<Valuation> sorted() {
        if (sorted == null) {
            sorted = byPartition.stream()
                    .flatMap(List::stream)
                    .sorted(order)
                    .map(Row::valuation)
                    .toList();
        }
        return sorted;
    }

    @Override
    public Valuation get(int index) {
        return sorted().get(index);
    }

    @Override
    public int size() {
        return size;
    }
}
