package org.shortfall.margin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Kind;

/** The calls or the puts of a {@link Pairing}, dearest first, with each short matched to a long that covers it. */
final class Ladder {
    private static final Comparator<Match> WIDEST_FIRST = Comparator.comparingLong(match -> -match.width());

    final List<OpenLeg> shorts = new ArrayList<>();

    /** Only those that have not expired. */
    final List<OpenLeg> longs = new ArrayList<>();

    final List<Match> matches = new ArrayList<>();

    /** So many units of a short and of its long. */
    static final class Match {
        final OpenLeg sold;
        final OpenLeg bought;
        long units;

        Match(OpenLeg sold, OpenLeg bought, long units) {
            this.sold = sold;
            this.bought = bought;
            this.units = units;
        }

        long width() {
            return Ladder.width(sold, bought);
        }

        /** Leaves so many of its units unpaired again. */
        void release(long some) {
            units -= some;
            sold.left += some;
            bought.left += some;
        }
    }

    Ladder(List<OpenLeg> dearestFirst, Kind kind, int today) {
        for (OpenLeg leg : dearestFirst) {
            if (leg.terms.kind() == kind && leg.left > 0 && !(leg.isLong && leg.hasExpired(today))) {
                (leg.isLong ? longs : shorts).add(leg);
            }
        }
        shorts.forEach(sold -> cover(sold, true));
        shorts.forEach(sold -> cover(sold, false));
    }

    List<Match> widestFirst() {
        matches.sort(WIDEST_FIRST);
        return matches;
    }

    /** The match that would be narrowed most by having this short in place of its own, if any would be. */
    @Nullable
    Match mostNarrowedBy(OpenLeg sold) {
        Match best = null;
        long most = 0;
        for (Match match : matches) {
            long narrowing = match.width() - width(sold, match.bought);
            if (match.units > 0 && narrowing > most && sold.hasExpiry() && match.bought.expiry >= sold.expiry) {
                best = match;
                most = narrowing;
            }
        }
        return best;
    }

    private void cover(OpenLeg sold, boolean inItsOwnExpiry) {
        while (sold.left > 0) {
            OpenLeg bought = bestLong(sold, inItsOwnExpiry);
            if (bought == null) {
                return;
            }
            match(sold, bought, Math.min(sold.left, bought.left));
        }
    }

    /** Moves each short that can lose to a long that is still free, if that makes it lose less. */
    void narrow() {
        for (int at = 0; at < matches.size(); at++) {
            Match match = matches.get(at);
            while (match.units > 0 && match.width() > 0) {
                OpenLeg better = bestLong(match.sold, false);
                if (better == null || width(match.sold, better) >= match.width()) {
                    break;
                }
                long units = Math.min(match.units, better.left);
                match.release(units);
                match(match.sold, better, units);
            }
        }
    }

    void match(OpenLeg sold, OpenLeg bought, long units) {
        sold.left -= units;
        bought.left -= units;
        matches.add(new Match(sold, bought, units));
    }

    /** The free long that can lose least with it. Of equals it is the cheapest, which leaves the better ones to others. */
    private @Nullable OpenLeg bestLong(OpenLeg sold, boolean inItsOwnExpiry) {
        if (!sold.hasExpiry()) {
            return null;
        }
        long lastDay = inItsOwnExpiry ? sold.expiry : Long.MAX_VALUE;
        int firstCheaper = firstLongAbove(sold.rung);
        for (int at = firstCheaper - 1; at >= 0; at--) {
            if (longs.get(at).isFreeBetween(sold.expiry, lastDay)) {
                return longs.get(at);
            }
        }
        OpenLeg best = null;
        for (int at = firstCheaper; at < longs.size() && (best == null || longs.get(at).rung == best.rung); at++) {
            best = longs.get(at).isFreeBetween(sold.expiry, lastDay) ? longs.get(at) : best;
        }
        return best;
    }

    private int firstLongAbove(long rung) {
        int from = 0;
        for (int to = longs.size(); from < to; ) {
            int middle = (from + to) >>> 1;
            if (longs.get(middle).rung > rung) {
                to = middle;
            } else {
                from = middle + 1;
            }
        }
        return from;
    }

    private static long width(OpenLeg sold, OpenLeg bought) {
        return Math.max(0, bought.rung - sold.rung);
    }
}
