package org.shortfall.protocol;

import java.util.Arrays;

/** Finds each row's last one before it with the same source, as an identity is coded by how it differs from that row's. */
final class EarlierRows {
    static final int NONE = -1;

    /** How many sources' latest rows are remembered. */
    private static final int SOURCE_SLOTS = 64;

    private int[] rowAfterLatest = new int[0];
    private int[] earlier = new int[0];

    /** By row, that row or {@link #NONE}. The array may be too long, and holds until the next call. */
    int[] of(Postings postings) {
        if (postings.size > earlier.length) {
            earlier = new int[postings.size];
            rowAfterLatest = new int[SOURCE_SLOTS];
        }
        Arrays.fill(rowAfterLatest, 0);
        long[] sources = postings.refs[NameSpace.SOURCE.index()];
        for (int row = 0; row < postings.size; row++) {
            int slot = (int) sources[row] & (SOURCE_SLOTS - 1);
            int latest = rowAfterLatest[slot] - 1;
            earlier[row] = latest >= 0 && sources[latest] == sources[row] ? latest : NONE;
            rowAfterLatest[slot] = row + 1;
        }
        return earlier;
    }
}
