package org.shortfall.protocol;

import org.shortfall.model.Limits;

/** Codes marks in blocks of three columns, so that an odd price or time costs only its own block its divisor. */
final class MarksCodec {
    private static final int BLOCK = 128;

    private MarksCodec() {}

    static void write(Marks marks, ByteWriter out) {
        out.varint(marks.size());
        long[] column = new long[BLOCK];
        SkewedColumn coder = new SkewedColumn(BLOCK);
        int previous = -1;
        for (int from = 0; from < marks.size(); from += BLOCK) {
            int count = Math.min(BLOCK, marks.size() - from);
            for (int i = 0; i < count; i++) {
                column[i] = marks.instruments[from + i] - 1L - previous;
                previous = marks.instruments[from + i];
            }
            coder.write(column, count, out);
            System.arraycopy(marks.prices, from, column, 0, count);
            coder.write(column, count, out);
            // Negated, since an instrument's latest tick is likelier to be near the end of the epoch.
            for (int i = 0; i < count; i++) {
                column[i] = -marks.timesNs[from + i];
            }
            coder.write(column, count, out);
        }
    }

    static Marks read(ByteReader in) {
        int size = in.count("the number of marks", Marks.MAX_SIZE);
        Marks marks = new Marks(new int[size], new long[size], new long[size]);
        long[] column = new long[BLOCK];
        SkewedColumn coder = new SkewedColumn(BLOCK);
        int previous = -1;
        for (int from = 0; from < size; from += BLOCK) {
            int count = Math.min(BLOCK, size - from);
            coder.read(column, count, in);
            for (int i = 0; i < count; i++) {
                previous +=
                        1 + (int) Limits.whole("a gap between ids", column[i], 0, Integer.MAX_VALUE - 2L - previous);
                marks.instruments[from + i] = previous;
            }
            coder.read(column, count, in);
            for (int i = 0; i < count; i++) {
                marks.prices[from + i] = Limits.price("a mark", column[i]);
            }
            coder.read(column, count, in);
            for (int i = 0; i < count; i++) {
                marks.timesNs[from + i] = Limits.whole("a mark's time", -column[i], 0, Long.MAX_VALUE);
            }
        }
        return marks;
    }
}
