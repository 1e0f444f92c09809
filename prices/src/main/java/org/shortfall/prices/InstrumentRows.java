package org.shortfall.prices;

import java.util.Arrays;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.Marks;

/**
 * One cache line for each instrument, with everything that the desk reads or writes for an ordinary tick or mark. With a
 * million instruments nearly every look-up misses the cache, so separate tables would each cost a miss. Each column belongs
 * to one class. journal/flat-desk.md has the measurements.
 */
final class InstrumentRows {
    /** The value of every cell that has not been written. */
    static final int EMPTY = -1;

    // MarkTable's columns. Each time follows its price.
    static final int PRICE = 0;
    static final int TIME = 1;
    static final int JOURNALED_PRICE = 2;
    static final int JOURNALED_TIME = 3;

    // FeedTicks' columns.
    static final int FEED_PRICE = 5;
    static final int FEED_TIME = 6;

    // ReplacedMarks' column.
    static final int LAST_REPLACED = 7;

    /** Three small numbers, from the lowest bits up: {@link #feedKey}, {@link #routineKey} and {@link #positionNs}. */
    private static final int KEYS = 4;

    private static final int FEED_KEY_BITS = 28;
    private static final int ROUTINE_KEY_BITS = 10;
    private static final int POSITION_SHIFT = FEED_KEY_BITS + ROUTINE_KEY_BITS;

    /** A position is kept in units of about 131 microseconds, and wraps after about 2.4 hours. */
    private static final int POSITION_UNIT_BITS = 17;

    static final long POSITION_UNIT_NS = 1L << POSITION_UNIT_BITS;

    /** How many rows are prefetched together. They are few enough to be still in the first-level cache when they are used. */
    static final int AT_ONCE = 256;

    private static final int WIDTH = 8;

    /** A large array starts on a cache line with a header of 16 bytes. After this many more longs, no row spans two. */
    private static final int PADDING = 6;

    private long[] cells = new long[PADDING];
    private int capacity;
    private int feedKeys;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long fetched;

    InstrumentRows() {
        makeRoomFor(0);
    }

    /** Every id below this has a row. */
    int capacity() {
        return capacity;
    }

    boolean has(int id) {
        return id >= 0 && id < capacity;
    }

    long get(int id, int column) {
        return cells[PADDING + id * WIDTH + column];
    }

    void set(int id, int column, long value) {
        cells[PADDING + id * WIDTH + column] = value;
    }

    /** Says which {@link FeedTicks} the row's feed columns belong to. */
    int feedKey(int id) {
        return key(id, 0, FEED_KEY_BITS);
    }

    void setFeedKey(int id, int key) {
        setKey(id, 0, FEED_KEY_BITS, key);
    }

    int newFeedKey() {
        return feedKeys++;
    }

    /** Says which feed's ticks of the instrument the {@link MentionTracker} need not see. */
    int routineKey(int id) {
        return key(id, FEED_KEY_BITS, ROUTINE_KEY_BITS);
    }

    void setRoutineKey(int id, int key) {
        setKey(id, FEED_KEY_BITS, ROUTINE_KEY_BITS, key);
    }

    /**
     * The position of the copy that last gave the standing price, rounded down. Only its low bits are kept, so this is the latest
     * time up to the limit that has them. A position from hours ago may therefore seem recent, which only delays a correction.
     */
    long positionNs(int id, long limitNs) {
        long limit = limitNs >> POSITION_UNIT_BITS;
        long before = (limit - (get(id, KEYS) >>> POSITION_SHIFT)) & (-1L >>> POSITION_SHIFT);
        return (limit - before) << POSITION_UNIT_BITS;
    }

    void setPosition(int id, long positionNs) {
        setKey(id, POSITION_SHIFT, Long.SIZE - POSITION_SHIFT, positionNs >> POSITION_UNIT_BITS);
    }

    private int key(int id, int shift, int bits) {
        return (int) (get(id, KEYS) << (Long.SIZE - shift - bits) >> (Long.SIZE - bits));
    }

    private void setKey(int id, int shift, int bits, long key) {
        long mask = ((1L << bits) - 1) << shift;
        set(id, KEYS, (get(id, KEYS) & ~mask) | (key << shift & mask));
    }

    void makeRoomFor(int id) {
        if (id >= capacity) {
            int oldLength = cells.length;
            int rows = id + id / 8 + 16;
            cells = Arrays.copyOf(cells, PADDING + Math.multiplyExact(rows, WIDTH));
            Arrays.fill(cells, oldLength, cells.length, EMPTY);
            capacity = rows;
        }
    }

    /** Reads these rows ahead, in a loop so short that the processor overlaps its waits for memory. */
    void prefetch(int[] ids, int count) {
        long sum = 0;
        for (int at = 0; at < count; at++) {
            sum += get(ids[at], TIME);
        }
        fetched = sum;
    }

    /** The same for the next {@link #AT_ONCE} ticks. It passes over those that have no row. */
    void prefetch(Ticks ticks, int from) {
        long sum = 0;
        for (int at = from, end = Math.min(ticks.size(), from + AT_ONCE); at < end; at++) {
            sum += has(ticks.ref(at)) ? get(ticks.ref(at), TIME) : 0;
        }
        fetched = sum;
    }

    /** The same for the next {@link #AT_ONCE} marks. */
    void prefetch(Marks marks, int from) {
        long sum = 0;
        for (int at = from, end = Math.min(marks.size(), from + AT_ONCE); at < end; at++) {
            sum += get(marks.instrument(at), TIME);
        }
        fetched = sum;
    }
}
