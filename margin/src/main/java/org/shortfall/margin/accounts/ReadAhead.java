package org.shortfall.margin.accounts;

/**
 * Places in arrays that are about to be needed. Java cannot prefetch, but it can read, and the processor overlaps the
 * waits of a loop that does nothing else: each then costs about a fifteenth as much.
 */
public final class ReadAhead {
    public static final int LONGS_PER_LINE = 8;
    /** So much of an array is read in one go. It fits the fastest cache. */
    public static final int STREAMED_LONGS = 2048;

    /** Storing a reference in an old array costs a fence, which ends the overlap, so the array is kept young. */
    private static final int FETCHES_PER_ARRAY = 64;

    private final int[] indexes;
    private long[][] arrays;
    private int count;
    private int fetches;

    public ReadAhead(int most) {
        arrays = new long[most][];
        indexes = new int[most];
    }

    public void add(long[] array, int index) {
        arrays[count] = array;
        indexes[count++] = index;
    }

    /** Reads and forgets them. The caller stores the result, or the compiler would drop the reads. */
    public long fetch() {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += arrays[i][indexes[i]];
        }
        count = 0;
        if (++fetches % FETCHES_PER_ARRAY == 0) {
            arrays = new long[arrays.length][];
        }
        return sum;
    }

    /** Reads the start of a list, which the processor cannot guess as it does the rest. */
    public static long touchStart(long[] list, int end) {
        return touch(list, 0, Math.min(end, STREAMED_LONGS));
    }

    public static long touch(long[] array, int from, int to) {
        long read = 0;
        for (int at = from; at < to; at += LONGS_PER_LINE) {
            read += array[at];
        }
        return read;
    }
}
