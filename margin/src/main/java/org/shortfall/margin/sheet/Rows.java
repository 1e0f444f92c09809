package org.shortfall.margin.sheet;

import org.shortfall.model.Scenarios;

/**
 * The layout of the sheet's rows. A row gives the figures for one unit of an instrument, in hundred-millionths of its currency. A
 * charge is what the unit adds to the requirement. Every row starts on a cache line, and the sheet starts with {@link #SCAN_ROW} zeros.
 */
public final class Rows {
    // A rules row, for any instrument but a future or an option on one. It starts with pairs of a signed value and a
    // charge.
    public static final int RULES_ROW = 8;
    public static final int LONG = 0;
    public static final int SHORT = 2;

    /** In an option's rules row: a short unit together with the share that covers it. */
    public static final int COVERED = 4;

    /** In an option's rules row: a long unit together with the share that it protects. */
    public static final int PROTECTIVE = 6;

    /** In a stock's rules row: the charge for a long unit that is alone in its class. */
    public static final int STRESSED_LONG = 4;

    public static final int STRESSED_SHORT = 5;
    public static final int CONCENTRATION = 6;
    public static final int LONG_RATE = 7;

    // A class row, for a stock or an option that is not on a future. It starts with the gains at the class's ten
    // points.
    public static final int VALUE = 10;

    /** One for a stock, and zero for an option. */
    public static final int IS_STOCK = 11;

    public static final int LONG_MINIMUM = 12;
    public static final int SHORT_MINIMUM = 13;

    /** See {@link #magnitude}. */
    public static final int MAGNITUDE = 14;

    // A scan row, for a contract of a future or a unit of an option on one. It starts with the gains in the sixteen
    // scenarios.
    public static final int SCAN_ROW = 24;
    public static final int SCAN_VALUE = 16;
    public static final int SCAN_MAGNITUDE = 17;

    /** The least charge for a short contract of an option. */
    public static final int CONTRACT_MINIMUM = 18;

    /** A future's. */
    public static final int SPREAD_MARGIN = 19;

    /** While a net's units times their magnitudes add up to less than this, all of its sums are under 2^62. */
    public static final long TOO_LARGE = 1L << 31;

    private Rows() {}

    /** A row's magnitude, from a number that is at least the absolute value of each of its gains, its value and its minimums. */
    public static long magnitude(long largest) {
        return Math.min(TOO_LARGE, (largest >>> 31) + 1);
    }

    /** Sums whose units times magnitudes add up to this are smaller than the result. */
    public static long sizeOf(long magnitude) {
        return magnitude << 31;
    }

    /** Puts an inverse fund's gains in its class's order, or back. */
    public static void reversePoints(long[] cells, int from) {
        for (int low = from, high = from + Scenarios.POINTS - 1; low < high; low++, high--) {
            long gain = cells[low];
            cells[low] = cells[high];
            cells[high] = gain;
        }
    }
}
