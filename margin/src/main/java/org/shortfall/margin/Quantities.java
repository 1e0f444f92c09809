package org.shortfall.margin;

/** A list of quantities of one instrument, each packed into a long with a number that says whose it is. */
class Quantities extends Records {
    /** The largest size of quantity that fits. It is a little over 10^12. */
    static final long MOST = (1L << 40) - 1;

    static final int OWNER_BITS = Totals.SLEEVE_BITS + 1;

    Quantities() {
        super(1, 0);
    }

    static long pack(int owner, long quantity) {
        return quantity << OWNER_BITS | owner;
    }

    static long quantityIn(long record) {
        return record >> OWNER_BITS;
    }

    static int ownerIn(long record) {
        return (int) record & ((1 << OWNER_BITS) - 1);
    }

    final long quantity(int slot) {
        return quantityIn(data[slot]);
    }

    final void put(int slot, int owner, long quantity) {
        data[slot] = pack(owner, quantity);
    }
}
