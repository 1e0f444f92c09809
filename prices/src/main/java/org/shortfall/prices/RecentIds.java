package org.shortfall.prices;

import java.util.BitSet;
import org.shortfall.model.Timing;

/** The instruments that were added in the last 250 to 500 ms. */
final class RecentIds {
    private final BitSet newer = new BitSet();
    private final BitSet all = new BitSet();
    private long agedAtNs;

    void add(int id) {
        newer.set(id);
        all.set(id);
    }

    void remove(BitSet ids) {
        all.andNot(ids);
    }

    /** The caller must not change it. */
    BitSet all() {
        return all;
    }

    void age(long nowNs) {
        if (all.isEmpty() || nowNs - agedAtNs >= Timing.FRESH_NS) {
            agedAtNs = nowNs;
            all.and(newer);
            newer.clear();
        }
    }
}
