package org.shortfall.protocol;

import org.shortfall.model.Limits;

/** Codes marks in blocks of three columns, so that an odd price or time costs only its own block its divisor. */
final class MarksCodec {
    private static final int BLOCK = 128;

    /** What the column of prices holds. */
    enum Prices {
        WHOLE,
        /** Changes of either sign, most of them a few of the market's steps. */
        DELTAS
    }

    private MarksCodec() {}

    static void write(Marks marks, Prices prices, ByteWriter out) {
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
            if (prices == Prices.DELTAS) {
                out.varint(foldSigns(column, count));
            }
            coder.write(column, count, out);
            // Negated, since an instrument's latest tick is likelier to be near the end of the epoch.
            for (int i = 0; i < count; i++) {
                column[i] = -marks.timesNs[from + i];
            }
            coder.write(column, count, out);
        }
    }

    static Marks read(ByteReader in, Prices prices) {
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
            long step = prices == Prices.DELTAS ? in.varint() : 0;
            coder.read(column, count, in);
            for (int i = 0; i < count; i++) {
                marks.prices[from + i] = prices == Prices.DELTAS
                        ? step * (column[i] >>> 1 ^ -(column[i] & 1))
                        : Limits.price("a mark", column[i]);
            }
            coder.read(column, count, in);
            for (int i = 0; i < count; i++) {
                marks.timesNs[from + i] = Limits.whole("a mark's time", -column[i], 0, Long.MAX_VALUE);
            }
        }
        return marks;
    }

    /** Counts the values in their greatest common step, which it returns, and numbers 0, -1, 1, -2 and on from zero. */
    private static long foldSigns(long[] values, int count) {
        ExactDivisor step = ExactDivisor.common(values, count, 0);
        for (int i = 0; i < count; i++) {
            long steps = step.divide(values[i]);
            values[i] = steps << 1 ^ steps >> (Long.SIZE - 1);
        }
        return step.value();
    }
}
