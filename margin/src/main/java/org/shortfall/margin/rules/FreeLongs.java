package org.shortfall.margin.rules;

/**
 * A {@link Ladder}'s longs in one order, in which the first or last that suits a short is found in logarithmic time. A
 * tree holds the latest expiry and the fewest units among the free longs of each range. Its leaves are short runs that
 * are scanned, so an ordinary holding has no tree at all.
 */
final class FreeLongs {
    static final int NONE = -1;

    private static final int RUN = 16;
    private static final int ROOT = 1;

    final IdList longs = new IdList();

    private final OpenLegs legs;
    private final boolean isByExpiry;
    private long[] latestExpiry = {};
    private long[] fewestUnits = {};

    /** The order is by expiry and then by rung, or else by rung alone. */
    FreeLongs(OpenLegs legs, boolean isByExpiry) {
        this.legs = legs;
        this.isByExpiry = isByExpiry;
    }

    /** Follows the filling of {@link #longs}. */
    void build() {
        if (hasTree()) {
            int nodes = 4 * (longs.size() / RUN + 1);
            if (latestExpiry.length < nodes) {
                latestExpiry = new long[nodes];
                fewestUnits = new long[nodes];
            }
            summarise(ROOT, 0, longs.size(), 0, longs.size());
        }
    }

    boolean hasTree() {
        return longs.size() > RUN;
    }

    /** The units left have changed at this place. Only a tree needs to hear of that. */
    void changed(int place) {
        summarise(ROOT, 0, longs.size(), place, place + 1);
    }

    /** The first place in the range whose long is free, lasts until this expiry and has at most so many units left. */
    int first(int from, int to, long expiry, long mostUnits) {
        return find(ROOT, 0, longs.size(), from, to, expiry, mostUnits, true);
    }

    int last(int from, int to, long expiry) {
        return find(ROOT, 0, longs.size(), from, to, expiry, Long.MAX_VALUE, false);
    }

    private int find(int node, int low, int high, int from, int to, long expiry, long mostUnits, boolean upwards) {
        if (high - low <= RUN) {
            int start = Math.max(low, from);
            int end = Math.min(high, to);
            for (int step = 0; step < end - start; step++) {
                int at = upwards ? start + step : end - 1 - step;
                int leg = longs.get(at);
                if (legs.left[leg] > 0 && legs.left[leg] <= mostUnits && legs.expiries[leg] >= expiry) {
                    return at;
                }
            }
            return NONE;
        } else if (to <= low || high <= from || latestExpiry[node] < expiry || fewestUnits[node] > mostUnits) {
            return NONE;
        }
        int middle = (low + high) >>> 1;
        int found = NONE;
        for (int turn = 0; turn < 2 && found == NONE; turn++) {
            found = upwards == (turn == 0)
                    ? find(2 * node, low, middle, from, to, expiry, mostUnits, upwards)
                    : find(2 * node + 1, middle, high, from, to, expiry, mostUnits, upwards);
        }
        return found;
    }

    private void summarise(int node, int low, int high, int from, int to) {
        if (to <= low || high <= from) {
            return;
        }
        long latest = Long.MIN_VALUE;
        long fewest = Long.MAX_VALUE;
        if (high - low <= RUN) {
            for (int at = low; at < high; at++) {
                int leg = longs.get(at);
                if (legs.left[leg] > 0) {
                    latest = Math.max(latest, legs.expiries[leg]);
                    fewest = Math.min(fewest, legs.left[leg]);
                }
            }
        } else {
            int middle = (low + high) >>> 1;
            summarise(2 * node, low, middle, from, to);
            summarise(2 * node + 1, middle, high, from, to);
            latest = Math.max(latestExpiry[2 * node], latestExpiry[2 * node + 1]);
            fewest = Math.min(fewestUnits[2 * node], fewestUnits[2 * node + 1]);
        }
        latestExpiry[node] = latest;
        fewestUnits[node] = fewest;
    }

    /** The first place above this rung. Where the longs are by expiry, it is among those of the expiry given. */
    int above(long rung, long expiry) {
        int from = 0;
        for (int to = longs.size(); from < to; ) {
            int middle = (from + to) >>> 1;
            int leg = longs.get(middle);
            if ((isByExpiry && legs.expiries[leg] != expiry) ? legs.expiries[leg] > expiry : legs.rungs[leg] > rung) {
                to = middle;
            } else {
                from = middle + 1;
            }
        }
        return from;
    }
}
