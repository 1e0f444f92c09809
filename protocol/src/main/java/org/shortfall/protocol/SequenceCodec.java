package org.shortfall.protocol;

import java.util.Arrays;

/**
 * Codes a batch's sequence numbers. A source's first goes in full and its later ones as steps, which are mostly equal and
 * so take no bits. It keeps its working space, as does the batch that it belongs to.
 */
final class SequenceCodec {
    /** How many sources' latest numbers are remembered. */
    private static final int SOURCE_SLOTS = 64;

    private int[] rowAfterLatest = new int[0];

    /** For each row, the last one before it with the same source, or -1 if that is not remembered. */
    private int[] earlier = new int[0];

    private long[] steps = new long[0];

    void write(Postings postings, ByteWriter out) {
        findEarlierRows(postings);
        int stepCount = 0;
        for (int row = 0; row < postings.size; row++) {
            if (earlier[row] < 0) {
                out.varint(postings.sequences[row]);
            } else {
                steps[stepCount++] = postings.sequences[row] - postings.sequences[earlier[row]];
            }
        }
        out.column(steps, stepCount);
    }

    void read(Postings postings, ByteReader in) {
        findEarlierRows(postings);
        int stepCount = 0;
        for (int row = 0; row < postings.size; row++) {
            if (earlier[row] < 0) {
                postings.sequences[row] = in.varint();
            } else {
                stepCount++;
            }
        }
        in.column(steps, stepCount);
        for (int row = 0, step = 0; row < postings.size; row++) {
            if (earlier[row] >= 0) {
                postings.sequences[row] = postings.sequences[earlier[row]] + steps[step++];
            }
        }
    }

    private void findEarlierRows(Postings postings) {
        if (postings.size > earlier.length) {
            earlier = new int[postings.size];
            steps = new long[postings.size];
            rowAfterLatest = new int[SOURCE_SLOTS];
        }
        Arrays.fill(rowAfterLatest, 0);
        long[] sources = postings.refs[NameSpace.SOURCE.index()];
        for (int row = 0; row < postings.size; row++) {
            int slot = (int) sources[row] & (SOURCE_SLOTS - 1);
            int latest = rowAfterLatest[slot] - 1;
            earlier[row] = latest >= 0 && sources[latest] == sources[row] ? latest : -1;
            rowAfterLatest[slot] = row + 1;
        }
    }
}
