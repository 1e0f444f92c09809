package org.shortfall.margin.nets;

/** Names a net in one long, which is never zero: its sleeve, its sort, and the id that its positions have in common. */
final class NetKey {
    /** An underlying and its options, charged by the rules. The id is the underlying's. */
    static final int RULES = 1;

    /** A class under the portfolio method. */
    static final int CLASS = 2;

    /** A fraction of a share under the rules. It never pairs, so it is charged alone. */
    static final int FRACTION = 3;

    /** The units of a stock beyond its liquid quantity. They have a charge and no value. */
    static final int CONCENTRATION = 4;

    /** A class of futures and the options on them. */
    static final int SCAN = 5;

    /** A group of classes. It has no positions of its own. */
    static final int GROUP = 6;

    /** Added to the id of a {@link #SCAN} net that only gives the value of contracts which {@link SpanCharges} charges. */
    static final int BY_SPAN = 1 << 30;

    private NetKey() {}

    static long of(int sleeve, int sort, int id) {
        return (long) sleeve << 35 | (long) sort << 32 | id;
    }

    static int sleeve(long key) {
        return (int) (key >>> 35);
    }

    static int sort(long key) {
        return (int) (key >>> 32) & 7;
    }

    static int id(long key) {
        return (int) key;
    }
}
