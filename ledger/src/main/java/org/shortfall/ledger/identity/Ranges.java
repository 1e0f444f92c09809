package org.shortfall.ledger.identity;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** Numbers from zero up, as ranges that neither overlap nor touch. A range of any length takes one entry. */
final class Ranges {
    private final NavigableMap<Long, Long> lastByFirst = new TreeMap<>();
    private long highest = -1;

    boolean contains(long number) {
        if (number > highest) {
            return false;
        }
        Map.Entry<Long, Long> below = lastByFirst.floorEntry(number);
        return below != null && number <= below.getValue();
    }

    /** Adds the numbers from {@code first} to {@code last}, and says whether any of them was new. */
    boolean add(long first, long last) {
        Map.Entry<Long, Long> below = lastByFirst.floorEntry(first);
        if (below != null && last <= below.getValue()) {
            return false;
        }
        long start = below != null && first - 1 <= below.getValue() ? below.getKey() : first;
        long end = last;
        for (Map.Entry<Long, Long> next = lastByFirst.ceilingEntry(start);
                next != null && next.getKey() - 1 <= last;
                next = lastByFirst.ceilingEntry(start)) {
            end = Math.max(end, next.getValue());
            lastByFirst.remove(next.getKey());
        }
        lastByFirst.put(start, end);
        highest = Math.max(highest, end);
        return true;
    }

    /** The ranges that reach this number or lie beyond it, in order. Each is its first and last. */
    Iterator<Map.Entry<Long, Long>> from(long number) {
        long first = contains(number) ? Objects.requireNonNull(lastByFirst.floorKey(number)) : number;
        return lastByFirst.tailMap(first, true).entrySet().iterator();
    }

    /** It is -1 if there is none. */
    long highest() {
        return highest;
    }

    int size() {
        return lastByFirst.size();
    }

    void writeTo(ByteWriter out) {
        out.varint(lastByFirst.size());
        lastByFirst.forEach((first, last) -> out.varint(first).varint(last - first));
    }

    void readFrom(ByteReader in) {
        for (long count = in.varint(); count > 0; count--) {
            long first = in.varint();
            add(first, first + in.varint());
        }
    }
}
