package org.shortfall.ledger.actions;

import java.util.function.LongConsumer;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Links each of the {@link RecentFills} to the one before it in the same instrument. Fills are numbered as they come. The
 * links are made only when someone asks, so a fill pays nothing, and hundreds of splits together read the ring once.
 */
final class FillChains {
    private static final long NONE = -1;

    private final Long2LongHashMap latest = new Long2LongHashMap(NONE);
    /** How many fills back the previous one is, or zero. A fill's place is its number modulo the length. */
    private final int[] steps;

    private long linkedUpTo;

    FillChains(int mostFills) {
        steps = new int[mostFills];
    }

    /** Links the fills numbered from {@code first} up to but not including {@code end}. */
    void extend(long first, long end, LongToIntFunction instrumentOf) {
        for (long fill = Math.max(first, linkedUpTo); fill < end; fill++) {
            link(fill, instrumentOf.applyAsInt(fill), first);
        }
        linkedUpTo = end;
    }

    /** Makes one instrument's fills another's, among that one's own. */
    void merge(int from, int into, long first) {
        if (latest.get(from) >= first) {
            LongStream.Builder fills = LongStream.builder();
            forEach(from, first, fills);
            forEach(into, first, fills);
            latest.remove(from);
            latest.remove(into);
            fills.build().sorted().forEach(fill -> link(fill, into, first));
        }
    }

    private void link(long fill, int instrument, long first) {
        long previous = latest.put(instrument, fill);
        steps[(int) (fill % steps.length)] = previous < first ? 0 : (int) (fill - previous);
    }

    /** Visits an instrument's fills, from the latest back to number {@code first}. */
    void forEach(int instrument, long first, LongConsumer visitor) {
        for (long fill = latest.get(instrument); fill >= first; ) {
            visitor.accept(fill);
            int step = steps[(int) (fill % steps.length)];
            fill = step == 0 ? NONE : fill - step;
        }
    }
}
