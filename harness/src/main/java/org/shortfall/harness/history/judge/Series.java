package org.shortfall.harness.history.judge;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The latest values seen along an axis, such as positions, where each must be able to follow those before it. */
final class Series<T> {
    /** Says whether one value can come at or after another. */
    @FunctionalInterface
    interface Order<T> {
        boolean allows(T earlier, T later);
    }

    private final NavigableMap<Long, T> values = new TreeMap<>();
    private final int capacity;
    private final Order<T> order;

    Series(int capacity, Order<T> order) {
        this.capacity = capacity;
        this.order = order;
    }

    /** Returns a neighbour that contradicts the value, if there is one. A value at the same place is on both sides. */
    Optional<Map.Entry<Long, T>> add(long place, T value) {
        Map.Entry<Long, T> before = values.floorEntry(place);
        if (before != null && !order.allows(before.getValue(), value)) {
            return Optional.of(before);
        }
        Map.Entry<Long, T> after = values.ceilingEntry(place);
        if (after != null && !order.allows(value, after.getValue())) {
            return Optional.of(after);
        }
        values.put(place, value);
        if (values.size() > capacity) {
            values.pollFirstEntry();
        }
        return Optional.empty();
    }

    boolean has(long place) {
        return values.containsKey(place);
    }

    /** From the first place, and short of the second. */
    Map<Long, T> between(long from, long to) {
        return values.subMap(from, true, Math.max(from, to), false);
    }
}
