package org.shortfall.ledger.market.prices;

import org.agrona.collections.Int2ObjectHashMap;

/**
 * For an underlying of European options, a range of marks within which none of their present quotes can raise or end a flag. An index has
 * thousands of them and moves in every epoch, and they need be checked only when it leaves the range. This is a cache, and is not stored.
 */
final class SafeRanges {
    private static final class Range {
        long low = 1;
        long high = Long.MAX_VALUE;
    }

    private final Int2ObjectHashMap<Range> byUnderlying = new Int2ObjectHashMap<>();
    private int day;

    /** The ranges depend on the options' times to expiry. */
    void setDay(int today) {
        if (today != day) {
            day = today;
            byUnderlying.clear();
        }
    }

    boolean includes(int underlying, long mark) {
        Range range = byUnderlying.get(underlying);
        return range != null && mark >= range.low && mark <= range.high;
    }

    /** Each of the underlying's watched options must then {@link #narrow} or {@link #drop} the range, within the same input. */
    void restart(int underlying) {
        byUnderlying.put(underlying, new Range());
    }

    void narrow(int underlying, long low, long high) {
        Range range = byUnderlying.get(underlying);
        if (range != null) {
            range.low = Math.max(range.low, low);
            range.high = Math.min(range.high, high);
        }
    }

    void drop(int underlying) {
        byUnderlying.remove(underlying);
    }
}
