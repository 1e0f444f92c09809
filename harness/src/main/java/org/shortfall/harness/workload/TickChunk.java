package org.shortfall.harness.workload;

import org.agrona.collections.LongArrayList;
import org.shortfall.model.Limits;

/** Consecutive ticks of one feed, in eight bytes each: the instrument, its price, and the time since the tick before. */
final class TickChunk {
    static final int CAPACITY = 8_192;

    private static final int INSTRUMENT_BITS = 21;
    private static final int STEP_BITS = 19;
    private static final int CENTS_SHIFT = INSTRUMENT_BITS + STEP_BITS;
    private static final int LAST_INSTRUMENT = (1 << INSTRUMENT_BITS) - 1;
    private static final long MOST_CENTS = -1L >>> CENTS_SHIFT;

    /** A step of this length or more is kept in {@link #longStepsNs}, and its cell has this plus its index there. */
    private static final int LONG_STEP_NS = (1 << STEP_BITS) - CAPACITY;

    /** As many as stay in the cache between being fetched and being priced. */
    private static final int FETCHED_AT_ONCE = 256;

    private final long[] cells = new long[CAPACITY];
    private final LongArrayList longStepsNs = new LongArrayList();
    private final long startNs;
    private int size;

    /** Takes the stream's next ticks, with no prices yet. */
    TickChunk(TickStream ticks) {
        startNs = ticks.timeNs();
        for (long lastNs = startNs; size < CAPACITY && ticks.next(); lastNs = ticks.timeNs()) {
            long step = ticks.timeNs() - lastNs;
            if (step < 0 || step >= LONG_STEP_NS) {
                longStepsNs.addLong(step);
                step = LONG_STEP_NS + longStepsNs.size() - 1L;
            }
            cells[size++] =
                    step << INSTRUMENT_BITS | Limits.whole("an instrument", ticks.instrument(), 0, LAST_INSTRUMENT);
        }
    }

    TickChunk price(PricePaths prices) {
        int[] coming = new int[FETCHED_AT_ONCE];
        long timeNs = startNs;
        for (int from = 0; from < size; from += FETCHED_AT_ONCE) {
            int count = Math.min(size - from, FETCHED_AT_ONCE);
            for (int at = 0; at < count; at++) {
                coming[at] = instrument(from + at);
            }
            prices.fetch(coming, 0, count);
            for (int at = 0; at < count; at++) {
                timeNs += stepNs(from + at);
                cells[from + at] |= Limits.whole("a price in cents", prices.cents(coming[at], timeNs), 0, MOST_CENTS)
                        << CENTS_SHIFT;
            }
        }
        return this;
    }

    int size() {
        return size;
    }

    int instrument(int row) {
        return (int) cells[row] & LAST_INSTRUMENT;
    }

    long cents(int row) {
        return cells[row] >>> CENTS_SHIFT;
    }

    /** The time since the feed's previous tick, or since the start of the run. */
    long stepNs(int row) {
        int step = (int) (cells[row] >>> INSTRUMENT_BITS) & ((1 << STEP_BITS) - 1);
        return step < LONG_STEP_NS ? step : longStepsNs.getLong(step - LONG_STEP_NS);
    }
}
