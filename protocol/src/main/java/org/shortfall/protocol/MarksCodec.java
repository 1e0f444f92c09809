package org.shortfall.protocol;

import org.shortfall.model.Limits;

/** Codes marks in blocks of three fixed-width columns, so that an odd value widens only its own block. */
final class MarksCodec {
    private static final int BLOCK = 128;

    private MarksCodec() {}

    static void write(Marks marks, ByteWriter out) {
        out.varint(marks.size());
        long[] column = new long[BLOCK];
        int previous = -1;
        for (int from = 0; from < marks.size(); from += BLOCK) {
            int count = Math.min(BLOCK, marks.size() - from);
            for (int i = 0; i < count; i++) {
                column[i] = marks.instruments[from + i] - 1L - previous;
                previous = marks.instruments[from + i];
            }
            out.column(column, count);
            System.arraycopy(marks.prices, from, column, 0, count);
            out.column(column, count);
            System.arraycopy(marks.timesNs, from, column, 0, count);
            out.column(column, count);
        }
    }

    static Marks read(ByteReader in) {
        int size = in.count("the number of marks", Marks.MAX_SIZE);
        Marks marks = new Marks(new int[size], new long[size], new long[size]);
        long[] column = new long[BLOCK];
        int previous = -1;
        for (int from = 0; from < size; from += BLOCK) {
            int count = Math.min(BLOCK, size - from);
            in.column(column, count);
            for (int i = 0; i < count; i++) {
                previous +=
                        1 + (int) Limits.whole("a gap between ids", column[i], 0, Integer.MAX_VALUE - 2L - previous);
                marks.instruments[from + i] = previous;
            }
            in.column(column, count);
            for (int i = 0; i < count; i++) {
                marks.prices[from + i] = Limits.price("a mark", column[i]);
            }
            in.column(column, count);
            for (int i = 0; i < count; i++) {
                marks.timesNs[from + i] = Limits.whole("a mark's time", column[i], 0, Long.MAX_VALUE);
            }
        }
        return marks;
    }
}
