package org.shortfall.margin.rules;

import static org.shortfall.margin.rules.FreeLongs.NONE;

/** The calls or the puts of a {@link Pairing}, dearest first, with each short matched to a long that covers it. */
final class Ladder {
    final IdList shorts = new IdList();
    /** Both hold only the longs that have not expired. */
    final FreeLongs byRung;

    final FreeLongs byExpiry;
    final IdList made = new IdList();

    private final OpenLegs legs;
    private final Matches matches;

    Ladder(OpenLegs legs, Matches matches) {
        this.legs = legs;
        this.matches = matches;
        byRung = new FreeLongs(legs, false);
        byExpiry = new FreeLongs(legs, true);
    }

    void clear() {
        shorts.clear();
        byRung.longs.clear();
        byExpiry.longs.clear();
        made.clear();
    }

    /** The legs must come dearest first. */
    void add(int leg, int today) {
        if (legs.left[leg] > 0 && !legs.isLong(leg)) {
            shorts.add(leg);
        } else if (legs.left[leg] > 0 && !legs.hasExpired(leg, today)) {
            legs.placesByRung[leg] = byRung.longs.size();
            byRung.longs.add(leg);
            byExpiry.longs.add(leg);
        }
    }

    /** Follows the last {@link #add}. Each short takes longs of its own expiry, and then later ones. */
    void coverShorts() {
        if (byRung.longs.size() == 0) {
            return;
        }
        byExpiry.longs.sortBy(legs.expiries);
        for (int at = 0; at < byExpiry.longs.size(); at++) {
            legs.placesByExpiry[byExpiry.longs.get(at)] = at;
        }
        byRung.build();
        byExpiry.build();
        coverShortsFrom(byExpiry);
        coverShortsFrom(byRung);
    }

    private void coverShortsFrom(FreeLongs longs) {
        for (int at = 0; at < shorts.size(); at++) {
            int sold = shorts.get(at);
            for (int bought; legs.left[sold] > 0 && (bought = bestLong(sold, longs)) != NONE; ) {
                match(sold, bought, Math.min(legs.left[sold], legs.left[bought]));
            }
        }
    }

    /** Moves each short that can lose to a long that is still free, if that makes it lose less. */
    void narrow() {
        for (int at = 0; at < made.size(); at++) {
            int match = made.get(at);
            int sold = matches.sold[match];
            while (matches.units[match] > 0 && matches.width(match) > 0) {
                int better = bestLong(sold, byRung);
                if (better == NONE || legs.width(sold, better) >= matches.width(match)) {
                    break;
                }
                long units = Math.min(matches.units[match], legs.left[better]);
                release(match, units);
                match(sold, better, units);
            }
        }
    }

    void match(int sold, int bought, long units) {
        made.add(matches.add(sold, bought, units));
        take(sold, units);
        take(bought, units);
    }

    /** Leaves so many of a match's units unpaired again. */
    void release(int match, long units) {
        matches.units[match] -= units;
        take(matches.sold[match], -units);
        take(matches.bought[match], -units);
    }

    /** Counts so many units of one of its legs as paired. */
    void take(int leg, long units) {
        legs.left[leg] -= units;
        if (byRung.hasTree() && legs.isLong(leg)) {
            byRung.changed(legs.placesByRung[leg]);
            byExpiry.changed(legs.placesByExpiry[leg]);
        }
    }

    /**
     * The free long that can lose least with it. Of equals it is the cheapest, which leaves the better ones to others.
     * A search {@link #byExpiry} keeps to the short's own expiry.
     */
    private int bestLong(int sold, FreeLongs longs) {
        if (!legs.hasExpiry(sold)) {
            return NONE;
        }
        long expiry = legs.expiries[sold];
        int cheaper = longs.above(legs.rungs[sold], expiry);
        int best = longs.last(0, cheaper, expiry);
        if (best == NONE) {
            int nearest = longs.first(cheaper, longs.above(Long.MAX_VALUE, expiry), expiry, Long.MAX_VALUE);
            if (nearest == NONE) {
                return NONE;
            }
            best = longs.last(nearest, longs.above(legs.rungs[longs.longs.get(nearest)], expiry), expiry);
        }
        return longs.longs.get(best);
    }
}
