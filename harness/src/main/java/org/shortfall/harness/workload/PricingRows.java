package org.shortfall.harness.workload;

/** All that pricing a tick reads, in 32 bytes for each instrument. On the wide book, separate tables cost five cache misses a tick. */
final class PricingRows {
    /** The underlying in the high half, and the instrument whose moves it follows in the low half. */
    private static final int FAMILY = 0;

    /** The underlying's opening price in the high half, and the way of pricing in the low half. */
    private static final int SPOT = 1;

    /** The strike of a quoted option, or else the opening price. */
    private static final int CENTS = 2;

    /** The width of a quoted option, or else the delta. */
    private static final int FACTOR = 3;

    private static final int WIDTH = 4;

    private static final int BY_DELTA = 0;
    private static final int QUOTED_CALL = 1;
    private static final int QUOTED_PUT = 2;

    private final long[] cells;

    PricingRows(int count) {
        cells = new long[WIDTH * count];
    }

    void setFamily(int instrument, int underlying, int leader) {
        cells[WIDTH * instrument + FAMILY] = (long) underlying << Integer.SIZE | leader;
    }

    void followByDelta(int instrument, int spotCents, int openingCents, float delta) {
        set(instrument, spotCents, BY_DELTA, openingCents, delta);
    }

    void followQuote(int option, int spotCents, OptionQuote quote) {
        set(option, spotCents, quote.call() ? QUOTED_CALL : QUOTED_PUT, quote.strikeCents(), quote.widthCents());
    }

    private void set(int instrument, int spotCents, int way, long cents, double factor) {
        cells[WIDTH * instrument + SPOT] = (long) spotCents << Integer.SIZE | way;
        cells[WIDTH * instrument + CENTS] = cents;
        cells[WIDTH * instrument + FACTOR] = Double.doubleToRawLongBits(factor);
    }

    int underlying(int instrument) {
        return (int) (cells[WIDTH * instrument + FAMILY] >> Integer.SIZE);
    }

    int leader(int instrument) {
        return (int) cells[WIDTH * instrument + FAMILY];
    }

    /** Reads both ends of the row, to bring it into the cache. */
    long prefetch(int instrument) {
        return cells[WIDTH * instrument] + cells[WIDTH * instrument + WIDTH - 1];
    }

    /** The instrument's price once its underlying has moved by this share. */
    double centsAfter(int instrument, double move) {
        int at = WIDTH * instrument;
        int spotCents = (int) (cells[at + SPOT] >> Integer.SIZE);
        int way = (int) cells[at + SPOT];
        double factor = Double.longBitsToDouble(cells[at + FACTOR]);
        return way == BY_DELTA
                ? cells[at + CENTS] + factor * spotCents * move
                : new OptionQuote(way == QUOTED_CALL, cells[at + CENTS], factor).value(spotCents * (1 + move));
    }
}
