package org.shortfall.margin;

/**
 * Places in arrays that are about to be needed. Java cannot prefetch, but it can read, and the processor overlaps the
 * waits of a loop that does nothing else: each then costs about a fifteenth as much.
 *
 * <p>Make a new one for each batch. Storing a reference in an old array costs a fence, which ends the overlap.
 */
final class Reads {
    static final int LONGS_PER_LINE = 8;

    private final long[][] arrays;
    private final int[] indexes;
    private int count;

    Reads(int most) {
        arrays = new long[most][];
        indexes = new int[most];
    }

    void add(long[] array, int index) {
        arrays[count] = array;
        indexes[count++] = index;
    }

    /** Reads and forgets them. The caller stores the result, or the compiler would drop the reads. */
    long fetch() {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += arrays[i][indexes[i]];
        }
        count = 0;
        return sum;
    }
}
