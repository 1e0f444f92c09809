package org.shortfall.margin.rules;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls or the puts of a {@link Pairing}, dearest first, with each short matched to a long that covers it. */
final class Ladder {
    private static final Comparator<Match> WIDEST_FIRST = (one, other) -> Long.compare(other.width(), one.width());
    private static final Comparator<OpenLeg> BY_EXPIRY = (one, other) -> Long.compare(one.expiry, other.expiry);

    final List<OpenLeg> shorts = new ArrayList<>();

    /** Both hold only the longs that have not expired. */
    final FreeLongs byRung = new FreeLongs(false);

    final FreeLongs byExpiry = new FreeLongs(true);

    final List<Match> matches = new ArrayList<>();

    /** Every match that it has made, for the next pairing to use again. */
    private final List<Match> spare = new ArrayList<>();

    /** So many units of a short and of its long. */
    static final class Match {
        /** Its place among the matches, in the order in which they were made. */
        final int number;

        OpenLeg sold;
        OpenLeg bought;
        long units;

        /** The next in its long's queue: see {@link Narrowings}. */
        @Nullable
        Match next;

        private Match(int number, OpenLeg sold, OpenLeg bought) {
            this.number = number;
            this.sold = sold;
            this.bought = bought;
        }

        long width() {
            return Ladder.width(sold, bought);
        }
    }

    void clear() {
        shorts.clear();
        byRung.legs.clear();
        byExpiry.legs.clear();
        matches.clear();
    }

    /** The legs must come dearest first. */
    void add(OpenLeg leg, int today) {
        if (leg.left > 0 && !leg.isLong) {
            shorts.add(leg);
        } else if (leg.left > 0 && !leg.hasExpired(today)) {
            leg.placeByRung = byRung.legs.size();
            byRung.legs.add(leg);
            byExpiry.legs.add(leg);
        }
    }

    /** Follows the last {@link #add}. Each short takes longs of its own expiry, and then later ones. */
    void coverShorts() {
        if (byRung.legs.isEmpty()) {
            return;
        }
        byExpiry.legs.sort(BY_EXPIRY);
        for (int at = 0; at < byExpiry.legs.size(); at++) {
            byExpiry.legs.get(at).placeByExpiry = at;
        }
        byRung.build();
        byExpiry.build();
        coverShortsFrom(byExpiry);
        coverShortsFrom(byRung);
    }

    private void coverShortsFrom(FreeLongs longs) {
        for (int at = 0; at < shorts.size(); at++) {
            OpenLeg sold = shorts.get(at);
            for (OpenLeg bought; sold.left > 0 && (bought = bestLong(sold, longs)) != null; ) {
                match(sold, bought, Math.min(sold.left, bought.left));
            }
        }
    }

    List<Match> widestFirst() {
        matches.sort(WIDEST_FIRST);
        return matches;
    }

    /** Moves each short that can lose to a long that is still free, if that makes it lose less. */
    void narrow() {
        for (int at = 0; at < matches.size(); at++) {
            Match match = matches.get(at);
            while (match.units > 0 && match.width() > 0) {
                OpenLeg better = bestLong(match.sold, byRung);
                if (better == null || width(match.sold, better) >= match.width()) {
                    break;
                }
                long units = Math.min(match.units, better.left);
                release(match, units);
                match(match.sold, better, units);
            }
        }
    }

    void match(OpenLeg sold, OpenLeg bought, long units) {
        if (matches.size() == spare.size()) {
            spare.add(new Match(matches.size(), sold, bought));
        }
        Match match = spare.get(matches.size());
        match.sold = sold;
        match.bought = bought;
        match.units = units;
        matches.add(match);
        take(sold, units);
        take(bought, units);
    }

    /** Leaves so many of a match's units unpaired again. */
    void release(Match match, long units) {
        match.units -= units;
        take(match.sold, -units);
        take(match.bought, -units);
    }

    /** Counts so many units of one of its legs as paired. */
    void take(OpenLeg leg, long units) {
        leg.left -= units;
        if (leg.isLong) {
            byRung.changed(leg.placeByRung, leg.placeByRung + 1);
            byExpiry.changed(leg.placeByExpiry, leg.placeByExpiry + 1);
        }
    }

    /**
     * The free long that can lose least with it. Of equals it is the cheapest, which leaves the better ones to others.
     * A search {@link #byExpiry} keeps to the short's own expiry.
     */
    private static @Nullable OpenLeg bestLong(OpenLeg sold, FreeLongs longs) {
        if (!sold.hasExpiry()) {
            return null;
        }
        int cheaper = longs.above(sold.rung, sold.expiry);
        int best = longs.last(0, cheaper, sold.expiry);
        if (best == FreeLongs.NONE) {
            int nearest = longs.first(cheaper, longs.above(Long.MAX_VALUE, sold.expiry), sold.expiry, Long.MAX_VALUE);
            if (nearest == FreeLongs.NONE) {
                return null;
            }
            best = longs.last(nearest, longs.above(longs.legs.get(nearest).rung, sold.expiry), sold.expiry);
        }
        return longs.legs.get(best);
    }

    private static long width(OpenLeg sold, OpenLeg bought) {
        return Math.max(0, bought.rung - sold.rung);
    }
}
