package org.shortfall.replica.queries;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * One page of items, largest absolute amount first, with equal ones in the order added. It keeps little more than the items up to
 * the page's end, because the collector would pause the node's fills to copy every position of a large account.
 */
final class RankedPage<T> {
    private static final int SLACK = 1024;

    private record Ranked<T>(T item, BigDecimal size) {}

    private final List<Ranked<T>> kept = new ArrayList<>();
    private final int offset;
    private final long end;
    private int count;

    RankedPage(int offset, int limit) {
        this.offset = Math.max(0, offset);
        end = (long) this.offset + Math.max(0, limit);
    }

    void add(T item, BigDecimal amount) {
        count++;
        kept.add(new Ranked<>(item, amount.abs()));
        if (kept.size() > 2 * end + SLACK) {
            trim();
        }
    }

    /** How many have been added. */
    int count() {
        return count;
    }

    List<T> items() {
        trim();
        return kept.stream().skip(offset).map(Ranked::item).toList();
    }

    private void trim() {
        kept.sort((one, other) -> other.size.compareTo(one.size));
        kept.subList((int) Math.min(end, kept.size()), kept.size()).clear();
    }
}
