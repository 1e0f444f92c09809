package org.shortfall.margin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.shortfall.margin.Ladder.Match;

/** Gathers the matches of a {@link Pairing} into spreads, and finds where each loses most. */
final class OptionSpreads {
    private static final Comparator<Match> BY_EXPIRY = Comparator.comparingLong(match -> match.sold.expiry);
    private static final Comparator<Kink> BY_STRIKE = Comparator.comparingLong(Kink::strike);

    /** A strike, above which a spread loses so many more units for each step up in the price. */
    private record Kink(long strike, long units) {}

    private OptionSpreads() {}

    /** From the earliest short on, a spread takes in every later one that none of its longs expires before. */
    static void gather(Ladder calls, Ladder puts, List<Strategy> strategies) {
        List<Match> all = new ArrayList<>(calls.matches);
        all.addAll(puts.matches);
        all.removeIf(match -> match.units == 0);
        all.sort(BY_EXPIRY);
        for (int from = 0, to = 0; from < all.size(); from = to) {
            for (long lastDay = Long.MAX_VALUE; to < all.size() && all.get(to).sold.expiry <= lastDay; to++) {
                lastDay = Math.min(lastDay, all.get(to).bought.expiry);
            }
            strategies.add(spread(all.subList(from, to)));
        }
    }

    private static Strategy.Spread spread(List<Match> matches) {
        long worst = worstPrice(matches);
        List<Strategy.Cover> covers = new ArrayList<>(matches.size());
        for (Match match : matches) {
            long loss = worst < 0 ? 0 : match.sold.payoff(worst) - match.bought.payoff(worst);
            covers.add(new Strategy.Cover(match.units, match.sold.index, match.bought.index, match.width(), loss));
        }
        return new Strategy.Spread(covers, worst);
    }

    /**
     * The lowest strike at which these lose most at expiry, or -1 if they can't lose. The loss is level outside the
     * strikes and straight between them, so one walk up the strikes finds it.
     */
    private static long worstPrice(List<Match> matches) {
        List<Kink> kinks = new ArrayList<>(2 * matches.size());
        WideSum beyondWorst = new WideSum();
        for (Match match : matches) {
            kinks.add(new Kink(match.sold.strike, match.units));
            kinks.add(new Kink(match.bought.strike, -match.units));
            beyondWorst.add(match.units, match.sold.payoff(0) - match.bought.payoff(0));
        }
        kinks.sort(BY_STRIKE);
        long worst = -1;
        long price = 0;
        long slope = 0;
        for (Kink kink : kinks) {
            beyondWorst.add(slope, kink.strike - price);
            price = kink.strike;
            slope += kink.units;
            if (beyondWorst.isPositive()) {
                worst = price;
                beyondWorst.clear();
            }
        }
        return worst;
    }

    /** A sum of products in 128 bits. */
    private static final class WideSum {
        private long high;
        private long low;

        void add(long one, long other) {
            long product = one * other;
            low += product;
            high += Math.multiplyHigh(one, other) + (Long.compareUnsigned(low, product) < 0 ? 1 : 0);
        }

        boolean isPositive() {
            return high > 0 || (high == 0 && low != 0);
        }

        void clear() {
            high = 0;
            low = 0;
        }
    }
}
