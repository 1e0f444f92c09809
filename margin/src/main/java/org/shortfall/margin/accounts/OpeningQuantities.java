package org.shortfall.margin.accounts;

import java.util.Arrays;

/**
 * The quantities at which an account's lots were opened, whatever has been traded since. They serve only to tell a
 * repeat from a conflict, neither of which changes anything, so 32 bits of each are enough.
 */
public final class OpeningQuantities {
    private static final int MOST_UNSORTED = 1024;
    private static final long ODD_MIXER = 0x9E3779B97F4A7C15L;
    private static final int[] NONE = {};

    /** Only appended to, so copies can share it. */
    private int[] fingerprints = NONE;

    private int count;
    private int sorted;

    private static int fingerprint(int instrument, int book, long quantity) {
        long lot = (long) instrument << Integer.SIZE | book;
        return (int) (mix(mix(lot + 1) + quantity) >>> Integer.SIZE);
    }

    /** Snapshots hold the results, so this can't be a library's function. */
    private static long mix(long value) {
        long mixed = value * ODD_MIXER;
        return (mixed ^ (mixed >>> Integer.SIZE)) * ODD_MIXER;
    }

    public void add(int instrument, int book, long quantity) {
        add(fingerprint(instrument, book, quantity));
    }

    void add(int fingerprint) {
        if (count == fingerprints.length) {
            makeRoomFor(count + count / 2 + 4);
        }
        if (sorted == count && (count == 0 || fingerprints[count - 1] <= fingerprint)) {
            sorted++;
        }
        fingerprints[count++] = fingerprint;
    }

    /** For no fewer than it has. */
    void makeRoomFor(int most) {
        fingerprints = Arrays.copyOf(fingerprints, most);
    }

    public boolean contains(int instrument, int book, long quantity) {
        int fingerprint = fingerprint(instrument, book, quantity);
        if (count - sorted > MOST_UNSORTED) {
            fingerprints = inOrder();
            sorted = count;
        }
        for (int i = sorted; i < count; i++) {
            if (fingerprints[i] == fingerprint) {
                return true;
            }
        }
        return Arrays.binarySearch(fingerprints, 0, sorted, fingerprint) >= 0;
    }

    boolean isEmpty() {
        return count == 0;
    }

    /** It must not be changed. */
    int[] inOrder() {
        if (sorted == fingerprints.length) {
            return fingerprints;
        }
        int[] copy = Arrays.copyOf(fingerprints, count);
        Arrays.sort(copy);
        return copy;
    }

    /** Makes this a copy of an original that will only be read from now on. */
    void share(OpeningQuantities original) {
        fingerprints = original.fingerprints;
        count = original.count;
        sorted = original.sorted;
    }
}
