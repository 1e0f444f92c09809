package org.shortfall.protocol;

/**
 * Codes a batch's sequence numbers. A source's first goes in full and its later ones as steps, which are mostly equal and
 * so take no bits. It keeps its working space, as does the batch that it belongs to.
 */
final class SequenceCodec {
    private long[] steps = new long[0];

    void write(Postings postings, ByteWriter out) {
        int[] earlier = findEarlierRows(postings);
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
        int[] earlier = findEarlierRows(postings);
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

    private int[] findEarlierRows(Postings postings) {
        if (postings.size > steps.length) {
            steps = new long[postings.size];
        }
        return postings.earlierRows.of(postings);
    }
}
