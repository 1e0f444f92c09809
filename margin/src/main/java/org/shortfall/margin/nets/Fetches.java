package org.shortfall.margin.nets;

import org.shortfall.margin.accounts.ReadAhead;

/**
 * Indexes into one array that are about to be needed. They are noted first and read later, because the processor overlaps the most waits
 * in a loop that does nothing else: see {@link ReadAhead}.
 */
public final class Fetches {
    private final int[] indexes;
    private int count;

    public Fetches(int most) {
        indexes = new int[most + 1];
    }

    public void add(int index) {
        indexes[count++] = index;
    }

    /** Adds an index in each cache line of a range of longs, which is not empty. */
    void addRange(int from, int length) {
        int last = from + length - 1;
        for (int at = from, step = ReadAhead.LONGS_PER_LINE * Loops.step; at < last; at += step) {
            add(at);
        }
        add(last);
    }

    public void readFrom(long[] array) {
        int[] all = indexes;
        for (int i = 0, end = count; i < end; i++) {
            ReadAhead.keep(array[all[i]]);
        }
        count = 0;
    }

    public void readFrom(int[] array) {
        int[] all = indexes;
        for (int i = 0, end = count; i < end; i++) {
            ReadAhead.keep(array[all[i]]);
        }
        count = 0;
    }
}
