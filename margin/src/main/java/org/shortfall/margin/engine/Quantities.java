package org.shortfall.margin.engine;

import org.jspecify.annotations.Nullable;

/**
 * A list of quantities of one instrument, each rounded down and packed into a long with a number that says whose it
 * is. The rest of each is among the list's {@link Parts}.
 */
class Quantities extends PackedRecords {
    /** The largest size of quantity that fits. It is a little over 17 billion. */
    static final long MOST = (1L << 34) - 1;

    static final int OWNER_BITS = Totals.SLEEVE_BITS + 1;

    long @Nullable [] parts;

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

    final long part(int slot) {
        return Parts.get(parts, slot);
    }

    /** A record must be put at zero before it is released. */
    final void put(int slot, int owner, long quantity, long part) {
        if (parts != null || part != 0) {
            parts = Parts.set(parts, slot, part);
        }
        data[slot] = pack(owner, quantity);
    }
}
