package org.shortfall.ledger.identity;

import java.util.concurrent.atomic.AtomicInteger;
import org.shortfall.protocol.Original;

/** Originals with consecutive ordinals. A row is written once. */
public final class OriginalBlock {
    static final int ROW_BITS = 12;
    public static final int ROWS = 1 << ROW_BITS;

    private static final int SEQUENCE = 0;
    private static final int SOURCE = 1;
    private static final int FINGERPRINT = 2;
    private static final int TIME = 3;
    private static final int WIDTH = 4;

    private final long first;
    private final long[] cells;
    private final AtomicInteger holders = new AtomicInteger();

    /** The first ordinal is a multiple of {@link #ROWS}. */
    public OriginalBlock(long first) {
        this(first, new long[WIDTH * ROWS]);
    }

    private OriginalBlock(long first, long[] cells) {
        this.first = first;
        this.cells = cells;
    }

    /** Returns a copy in the memory of a block that is of no more use. */
    OriginalBlock copyOver(OriginalBlock spent) {
        System.arraycopy(cells, 0, spent.cells, 0, cells.length);
        return new OriginalBlock(first, spent.cells);
    }

    /** Keeps its memory from being used again until {@link #release}. */
    void hold() {
        holders.incrementAndGet();
    }

    /** Any thread may call it, once for each hold, and must not read the block afterwards. */
    public void release() {
        holders.decrementAndGet();
    }

    boolean isHeld() {
        return holders.get() != 0;
    }

    /** Returns a block for later originals, in this one's memory. */
    OriginalBlock reuseFor(long newFirst) {
        return new OriginalBlock(newFirst, cells);
    }

    public Span span() {
        return new Span(first, first + ROWS);
    }

    public void set(int row, int source, long sequence, long fingerprint, long timeNs) {
        cells[WIDTH * row + SEQUENCE] = sequence;
        cells[WIDTH * row + SOURCE] = source;
        cells[WIDTH * row + FINGERPRINT] = fingerprint;
        cells[WIDTH * row + TIME] = timeNs;
    }

    public int source(int row) {
        return (int) cells[WIDTH * row + SOURCE];
    }

    public long sequence(int row) {
        return cells[WIDTH * row + SEQUENCE];
    }

    long fingerprint(int row) {
        return cells[WIDTH * row + FINGERPRINT];
    }

    long timeNs(int row) {
        return cells[WIDTH * row + TIME];
    }

    public Original.Saved original(int row) {
        return new Original.Saved(fingerprint(row), timeNs(row));
    }
}
