package org.shortfall.margin;

import static org.shortfall.model.Scenarios.POINTS;

/**
 * Those of one underlying's {@link Classes} whose charges move with its mark. A class's worst point stays the same over
 * a range of marks, so a tick looks at that one point, and at all ten only when it leaves the range.
 */
final class MovingClasses extends Records {
    /** From the top: the class's slot in {@link Classes}, its worst point, and its cell in {@link Totals}. */
    private static final int IDS = 0;

    private static final int STOCK_UNITS = 1;
    private static final int OPTIONS_GAIN = 2;
    private static final int MINIMUM = 3;
    /** Two floats: the least and the greatest mark. */
    private static final int RANGE = 4;

    private static final int WIDTH = 5;

    private static final int POINT_SHIFT = 28;
    private static final long POINT_MASK = 0xFL << POINT_SHIFT;
    private static final int CELL_MASK = (1 << POINT_SHIFT) - 1;
    private static final double FLOAT_ERROR = 1e-6;

    MovingClasses() {
        super(WIDTH, RANGE);
    }

    /** A class's charge less its stock's alone, given its worst point and what its options gain there. */
    static long charge(long stockUnits, long[] stockGains, int point, long optionsGain, long minimum) {
        long worstLoss = -(stockUnits * stockGains[point] + optionsGain);
        long stockAlone = -Math.min(stockUnits * stockGains[0], stockUnits * stockGains[POINTS - 1]);
        return Math.max(worstLoss, minimum) - stockAlone;
    }

    void set(int slot, int classSlot, int cell, long stockUnits, long minimum) {
        data[WIDTH * slot + IDS] = (long) classSlot << Integer.SIZE | cell;
        data[WIDTH * slot + STOCK_UNITS] = stockUnits;
        setMinimum(slot, minimum);
    }

    void setMinimum(int slot, long minimum) {
        data[WIDTH * slot + MINIMUM] = minimum;
    }

    long worstLoss(int slot, long[] stockGains) {
        int at = WIDTH * slot;
        return -(data[at + STOCK_UNITS] * stockGains[point(at)] + data[at + OPTIONS_GAIN]);
    }

    void aim(int slot, int point, long optionsGain, double leastMark, double greatestMark) {
        int at = WIDTH * slot;
        data[at + IDS] = (data[at + IDS] & ~POINT_MASK) | (long) point << POINT_SHIFT;
        data[at + OPTIONS_GAIN] = optionsGain;
        boolean empty = !(0 < leastMark && leastMark < greatestMark);
        long least = Float.floatToRawIntBits(empty ? Float.MAX_VALUE : (float) (leastMark * (1 + FLOAT_ERROR)));
        data[at + RANGE] =
                least << Integer.SIZE | Float.floatToRawIntBits(empty ? 0 : (float) (greatestMark * (1 - FLOAT_ERROR)));
    }

    void move(long mark, long[] oldGains, long[] gains, long[] cells, Classes classes) {
        float roughMark = (float) mark;
        for (int at = 0; at < end; at += WIDTH) {
            long before = charge(at, oldGains);
            long range = data[at + RANGE];
            boolean inRange = roughMark >= Float.intBitsToFloat((int) (range >> Integer.SIZE))
                    && roughMark <= Float.intBitsToFloat((int) range);
            if (!inRange && data[at + STOCK_UNITS] != 0) {
                classes.aim((int) (data[at + IDS] >>> Integer.SIZE));
            }
            cells[(int) data[at + IDS] & CELL_MASK] += charge(at, gains) - before;
        }
    }

    private long charge(int at, long[] stockGains) {
        return charge(data[at + STOCK_UNITS], stockGains, point(at), data[at + OPTIONS_GAIN], data[at + MINIMUM]);
    }

    private int point(int at) {
        return (int) ((data[at + IDS] & POINT_MASK) >>> POINT_SHIFT);
    }
}
