package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Pairing.HeldOption;
import org.shortfall.margin.rules.Strategy.Shape;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Multiplier;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/** The order of pairing as it was first written, with a scan for each search. {@link Pairing} must choose the same. */
final class PlainPairing {
    /** No more of a leg's units are paired, so that sums of units fit a long. */
    static final long MOST_UNITS = Limits.MAX_QUANTITY;

    /** Two different ratios of multipliers differ within so many decimals. */
    private static final int RATIO_PLACES = 33;

    private final List<Strategy> strategies = new ArrayList<>();
    private final int today;
    private final Version version;

    /** The units of stock that are not yet paired. */
    private long shares;

    private PlainPairing(long shares, int today, Version version) {
        this.shares = Math.clamp(shares, -MOST_UNITS, MOST_UNITS);
        this.today = today;
        this.version = version;
    }

    /**
     * @param shares the whole units held of the underlying, if it is a stock in the options' currency; otherwise zero
     * @param options those on one underlying in one currency, in the order of their instruments' ids
     */
    static List<Strategy> of(long shares, List<HeldOption> options, int today, Version version) {
        if (options.size() + Math.abs(Long.signum(shares)) < 2) {
            return List.of();
        }
        PlainPairing pairing = new PlainPairing(shares, today, version);
        List<OpenLeg> standard = new ArrayList<>(options.size());
        SortedMap<BigDecimal, List<OpenLeg>> adjusted = new TreeMap<>();
        for (int index = 0; index < options.size(); index++) {
            HeldOption leg = options.get(index);
            OpenLeg open = new OpenLeg(index, leg.terms(), Math.clamp(leg.units(), -MOST_UNITS, MOST_UNITS));
            BigDecimal ratio = deliveryRatio(leg.terms());
            (ratio == null ? standard : adjusted.computeIfAbsent(ratio, _ -> new ArrayList<>())).add(open);
        }
        pairing.pair(standard);
        adjusted.values().forEach(pairing::pair);
        return pairing.strategies;
    }

    /** How much stock a unit delivers, or null if that is one share. Only options that deliver alike pair. */
    private static @Nullable BigDecimal deliveryRatio(Terms option) {
        Multiplier deliverable = option.deliverable();
        return deliverable == null || deliverable.equals(option.multiplier())
                ? null
                : deliverable
                        .toBigDecimal()
                        .divide(option.multiplier().toBigDecimal(), RATIO_PLACES, RoundingMode.FLOOR);
    }

    private void pair(List<OpenLeg> legs) {
        legs.sort(OpenLeg.DEAREST_FIRST);
        Ladder calls = new Ladder(legs, Kind.CALL, today);
        Ladder puts = new Ladder(legs, Kind.PUT, today);
        if (shares != 0) {
            pairWithStock(shares > 0 ? calls : puts, shares > 0 ? puts : calls);
        }
        calls.narrow();
        puts.narrow();
        OptionSpreads.gather(calls, puts, strategies);
        pairStraddles(calls, puts);
    }

    /** The stock covers the shorts of one kind, and is protected by the longs of the other. */
    private void pairWithStock(Ladder covered, Ladder protecting) {
        for (OpenLeg sold : covered.shorts) {
            passLongsOn(sold, covered, protecting);
            coverWithStock(sold, sold.left, protecting);
        }
        // Long stock can both cover and be protected, in a collar. Short stock must choose, and protection saves more.
        if (shares < 0) {
            protectStock(protecting);
        }
        for (Ladder.Match match : covered.widestFirst()) {
            if (match.width() > 0) {
                long units = unitsThatStockTakes(match.sold, match.units);
                match.release(units);
                coverWithStock(match.sold, units, protecting);
            }
        }
        protectStock(protecting);
    }

    /** While it narrows a spread, the stock covers a dearer short than this one, which passes its long on to this. */
    private void passLongsOn(OpenLeg sold, Ladder covered, Ladder protecting) {
        while (sold.left > 0 && shares != 0) {
            Ladder.Match match = covered.mostNarrowedBy(sold);
            long units = match == null ? 0 : unitsThatStockTakes(match.sold, Math.min(match.units, sold.left));
            if (match == null || units == 0) {
                return;
            }
            match.release(units);
            covered.match(sold, match.bought, units);
            coverWithStock(match.sold, units, protecting);
        }
    }

    private void protectStock(Ladder protecting) {
        for (OpenLeg bought : protecting.longs) {
            combineWithStock(bought.isCall ? Shape.PROTECTIVE_CALL : Shape.PROTECTIVE_PUT, bought.left, bought, null);
        }
    }

    private void coverWithStock(OpenLeg sold, long units, Ladder protecting) {
        long toLeave = sold.left - units;
        for (int at = 0; at < protecting.longs.size() && sold.left > toLeave && shares != 0; at++) {
            OpenLeg bought = protecting.longs.get(at);
            Shape shape = shapeWithStock(sold, bought);
            if (shape != null) {
                combineWithStock(shape, Math.min(sold.left - toLeave, bought.left), sold, bought);
            }
        }
        combineWithStock(sold.isCall ? Shape.COVERED_CALL : Shape.COVERED_PUT, sold.left - toLeave, sold, null);
    }

    private @Nullable Shape shapeWithStock(OpenLeg sold, OpenLeg bought) {
        if (version.has(RuleChange.COLLARS_EXPIRE_TOGETHER)
                ? bought.expiry != sold.expiry
                : bought.expiry < sold.expiry) {
            return null;
        } else if (bought.strike == sold.strike) {
            return sold.isCall ? Shape.CONVERSION : Shape.REVERSE_CONVERSION;
        }
        return sold.isCall && bought.strike < sold.strike ? Shape.COLLAR : null;
    }

    private void combineWithStock(Shape shape, long wanted, OpenLeg one, @Nullable OpenLeg other) {
        long units = unitsThatStockTakes(one, wanted);
        if (units > 0) {
            long taken = Long.signum(shares) * sharesFor(one.terms, units);
            shares -= taken;
            combine(shape, units, taken, one, other);
        }
    }

    private void pairStraddles(Ladder calls, Ladder puts) {
        int nextPut = 0;
        for (OpenLeg call : calls.shorts) {
            while (call.left > 0 && !call.hasExpired(today) && nextPut < puts.shorts.size()) {
                OpenLeg put = puts.shorts.get(nextPut);
                if (put.left == 0 || put.hasExpired(today)) {
                    nextPut++;
                } else {
                    combine(Shape.STRADDLE, Math.min(call.left, put.left), 0, call, put);
                }
            }
        }
    }

    private void combine(Shape shape, long units, long sharesTaken, OpenLeg one, @Nullable OpenLeg other) {
        one.left -= units;
        int otherIndex = Strategy.NO_LEG;
        if (other != null) {
            other.left -= units;
            otherIndex = other.index;
        }
        strategies.add(new Strategy.Combination(
                shape, units, sharesTaken, one.isCall ? one.index : otherIndex, one.isCall ? otherIndex : one.index));
    }

    /** All of these units of the option if there is stock enough, and otherwise only whole contracts. */
    private long unitsThatStockTakes(OpenLeg option, long wanted) {
        Multiplier deliverable = option.terms.deliverable();
        long units = deliverable == null
                ? Math.abs(shares)
                : scaled(Math.abs(shares), option.terms.multiplier(), deliverable, RoundingMode.FLOOR);
        return units >= wanted ? wanted : units - units % Math.max(1, option.terms.wholeMultiplier());
    }

    private static long sharesFor(Terms option, long units) {
        Multiplier deliverable = option.deliverable();
        return deliverable == null ? units : scaled(units, deliverable, option.multiplier(), RoundingMode.CEILING);
    }

    private static long scaled(long units, Multiplier times, Multiplier over, RoundingMode rounding) {
        return BigDecimal.valueOf(units)
                .multiply(times.toBigDecimal())
                .divide(over.toBigDecimal(), 0, rounding)
                .min(BigDecimal.valueOf(MOST_UNITS))
                .longValueExact();
    }

    /** The calls or the puts of a {@link Pairing}, dearest first, with each short matched to a long that covers it. */
    private static final class Ladder {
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

    /** Gathers the matches of a {@link Pairing} into spreads, and finds where each loses most. */
    private static final class OptionSpreads {
        private static final Comparator<Ladder.Match> BY_EXPIRY = Comparator.comparingLong(match -> match.sold.expiry);
        private static final Comparator<Kink> BY_STRIKE = Comparator.comparingLong(Kink::strike);

        /** A strike, above which a spread loses so many more units for each step up in the price. */
        private record Kink(long strike, long units) {}

        private OptionSpreads() {}

        /** From the earliest short on, a spread takes in every later one that none of its longs expires before. */
        static void gather(Ladder calls, Ladder puts, List<Strategy> strategies) {
            List<Ladder.Match> all = new ArrayList<>(calls.matches);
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

        private static Strategy.Spread spread(List<Ladder.Match> matches) {
            long worst = worstPrice(matches);
            List<Strategy.Cover> covers = new ArrayList<>(matches.size());
            for (Ladder.Match match : matches) {
                long loss = worst < 0 ? 0 : match.sold.payoff(worst) - match.bought.payoff(worst);
                covers.add(new Strategy.Cover(match.units, match.sold.index, match.bought.index, match.width(), loss));
            }
            return new Strategy.Spread(covers, worst);
        }

        /**
         * The lowest strike at which these lose most at expiry, or -1 if they can't lose. The loss is level outside the
         * strikes and straight between them, so one walk up the strikes finds it.
         */
        private static long worstPrice(List<Ladder.Match> matches) {
            List<Kink> kinks = new ArrayList<>(2 * matches.size());
            WideSum beyondWorst = new WideSum();
            for (Ladder.Match match : matches) {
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

    /** An option while {@link Pairing} works on it. */
    private static final class OpenLeg {
        /** By strike, and then the later expiry first, as that option is worth more at any price. */
        static final Comparator<OpenLeg> DEAREST_FIRST = (one, other) ->
                one.rung != other.rung ? Long.compare(one.rung, other.rung) : Long.compare(other.expiry, one.expiry);

        final int index;
        final Terms terms;
        final boolean isCall;
        final boolean isLong;
        final long strike;

        /** See {@link Terms#expiryOrder}. */
        final long expiry;

        /** A call's strike, or the negative of a put's, so that for both kinds the lower is the dearer option. */
        final long rung;

        /** The units that are not yet paired. */
        long left;

        OpenLeg(int index, Terms terms, long units) {
            this.index = index;
            this.terms = terms;
            isCall = terms.kind() == Kind.CALL;
            isLong = units > 0;
            strike = terms.strike();
            expiry = terms.expiryOrder();
            rung = isCall ? strike : -strike;
            left = Math.abs(units);
        }

        boolean hasExpiry() {
            return terms.expiryDay() != Terms.NO_EXPIRY;
        }

        boolean hasExpired(int today) {
            return hasExpiry() && terms.expiryDay() < today;
        }

        boolean isFreeBetween(long firstExpiry, long lastExpiry) {
            return left > 0 && expiry >= firstExpiry && expiry <= lastExpiry;
        }

        /** What a unit is worth at expiry, with the underlying at this price. */
        long payoff(long price) {
            return Math.max(0, isCall ? price - strike : strike - price);
        }
    }
}
