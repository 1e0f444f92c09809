package org.shortfall.prices;

import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.protocol.Corrections;

/** For each instrument, the prices that were given for one time and then replaced by another for the same time. */
final class TakenBack {
    private static final int MOST_PRICES = 16;

    /** The prices are oldest first. */
    private record Chain(long firstNs, LongArrayList prices) {}

    private final Int2ObjectHashMap<Chain> chains = new Int2ObjectHashMap<>();

    void add(int id, long price, long timeNs) {
        Chain chain = chainTo(id, timeNs);
        if (chain == null) {
            chain = new Chain(timeNs, new LongArrayList());
            chains.put(id, chain);
        }
        if (chain.prices.size() == MOST_PRICES) {
            chain.prices.removeAt(0);
        }
        chain.prices.addLong(price);
    }

    /** Whether this price came before the tick of that date. */
    boolean has(int id, long price, long latestNs) {
        Chain chain = chainTo(id, latestNs);
        return chain != null && chain.prices.containsLong(price);
    }

    /** The date of the first price that is known to have led to the tick of that date. */
    long firstNs(int id, long latestNs) {
        Chain chain = chainTo(id, latestNs);
        return chain == null ? latestNs : chain.firstNs;
    }

    private @Nullable Chain chainTo(int id, long timeNs) {
        Chain chain = chains.get(id);
        return chain != null && Corrections.mayDate(chain.firstNs, timeNs) ? chain : null;
    }
}
