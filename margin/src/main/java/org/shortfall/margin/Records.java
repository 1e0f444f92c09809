package org.shortfall.margin;

import java.util.Arrays;

/**
 * Records of a few longs each, side by side in one array so that a walk over them streams from memory. A record keeps
 * its slot for life. A free one is all zeros, which every walk must be able to treat like any other.
 */
abstract class Records {
    static final int NO_SLOT = -1;

    private static final int[] NONE_FREE = {};

    long[] data;
    /** Every record in use lies before this index in {@link #data}. */
    int end;

    private final int width;
    private int[] free = NONE_FREE;
    private int freeCount;

    Records(int width) {
        this.width = width;
        data = new long[2 * width];
    }

    final boolean isEmpty() {
        return end == freeCount * width;
    }

    final int allocate() {
        if (freeCount > 0) {
            return free[--freeCount];
        }
        int slot = end / width;
        if (end == data.length) {
            data = Arrays.copyOf(data, width * (slot + slot / 6 + 2));
        }
        end += width;
        return slot;
    }

    /** For {@link Prefetcher}: reads where the next new record would go. */
    final long touchVacancy() {
        return data[freeCount > 0 ? width * free[freeCount - 1] : Math.min(end, data.length - 1)];
    }

    final void release(int slot) {
        Arrays.fill(data, width * slot, width * (slot + 1), 0);
        if (freeCount == free.length) {
            free = Arrays.copyOf(free, 2 * freeCount + 2);
        }
        free[freeCount++] = slot;
    }
}
