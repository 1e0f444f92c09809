package org.shortfall.margin.rules;

import static org.shortfall.margin.rules.FreeLongs.NONE;

import java.util.List;
import org.shortfall.margin.rules.Strategy.Shape;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * Chooses the strategies among one underlying's legs, in the order that docs/margin-rules.md gives. It reads holdings,
 * terms and the date, and never a mark. Whatever it leaves, fractions of a unit included, is charged on its own.
 *
 * <p>It runs on every option fill, so an instance is used again and again by one thread, and allocates nothing for an
 * ordinary holding. That is why legs and matches are numbers, and not objects.
 */
public final class Pairing {
    /** No more of a leg's units are paired, so that sums of units fit a long. */
    public static final long MOST_UNITS = Limits.MAX_QUANTITY;

    private static final ThreadLocal<Pairing> OF_THREAD = ThreadLocal.withInitial(Pairing::new);

    /** The units are whole, and negative if short. */
    public record HeldOption(Terms terms, long units) {}

    /** Hears of each {@link Strategy}, whose records explain the arguments. */
    public interface Listener {
        void combination(Shape shape, long units, long shares, int call, int put);

        void cover(long units, int shortLeg, int longLeg, long width, long lossAtWorst);

        /** The covers since the last call form one spread. */
        void spread(long worstPrice);
    }

    private final OpenLegs legs = new OpenLegs();
    private final Matches matches = new Matches(legs);
    private final IdList dearestFirst = new IdList();
    private final Ladder calls = new Ladder(legs, matches);
    private final Ladder puts = new Ladder(legs, matches);
    private final Narrowings narrowings = new Narrowings(legs, matches);
    private final OptionSpreads spreads = new OptionSpreads(legs, matches);
    private Listener listener = new Strategy.Collector();
    private boolean collarsExpireTogether;
    /** The units of stock that are not yet paired. */
    private long shares;

    /** The strategies as a list. See {@link #add} and {@link #pair}. */
    public static List<Strategy> of(long shares, List<HeldOption> options, int today, Version version) {
        Pairing pairing = OF_THREAD.get();
        Strategy.Collector collector = new Strategy.Collector();
        pairing.tell(collector);
        pairing.start();
        for (HeldOption option : options) {
            pairing.add(option.terms(), option.units());
        }
        pairing.pair(shares, today, version);
        return collector.strategies;
    }

    /** Says who hears of the strategies from now on. */
    public void tell(Listener strategies) {
        listener = strategies;
    }

    public void start() {
        legs.clear();
    }

    /**
     * Takes the options on one underlying in one currency, in the order of their instruments' ids.
     *
     * @param units whole, and negative if short
     */
    public void add(Terms option, long units) {
        add(option.kind() == Kind.CALL, option.strike(), option.expiryOrder(), option.wholeMultiplier(), units);
        if (option.deliverable() != null) {
            legs.lastIsAdjusted(option);
        }
    }

    /** The same from the parts of its terms, for an option that states no deliverable. */
    public void add(boolean isCall, long strike, long expiryOrder, long wholeMultiplier, long units) {
        legs.add(isCall, strike, expiryOrder, wholeMultiplier, Math.clamp(units, -MOST_UNITS, MOST_UNITS));
    }

    /** {@code stock} is the whole units held of the underlying, if it is a stock in the options' currency, or else zero. */
    public void pair(long stock, int today, Version version) {
        int count = legs.count();
        if (count + Math.abs(Long.signum(stock)) < 2) {
            return;
        }
        shares = Math.clamp(stock, -MOST_UNITS, MOST_UNITS);
        collarsExpireTogether = version.has(RuleChange.COLLARS_EXPIRE_TOGETHER);
        legs.listDearestFirst(dearestFirst);
        for (int from = 0, to = 0; from < count; from = to) {
            calls.clear();
            puts.clear();
            matches.clear();
            for (; to < count && legs.deliverAlike(dearestFirst.get(to), dearestFirst.get(from)); to++) {
                ladderOf(dearestFirst.get(to)).add(dearestFirst.get(to), today);
            }
            pairLadders(today);
        }
    }

    private void pairLadders(int today) {
        calls.coverShorts();
        puts.coverShorts();
        if (shares != 0) {
            pairWithStock(shares > 0 ? calls : puts, shares > 0 ? puts : calls);
        }
        if (matches.count() > 0) {
            calls.narrow();
            puts.narrow();
            spreads.gather(calls, puts, listener);
        }
        pairStraddles(today);
    }

    /** The stock covers the shorts of one kind, and is protected by the longs of the other. */
    private void pairWithStock(Ladder covered, Ladder protecting) {
        narrowings.clear();
        for (int at = 0; at < covered.shorts.size(); at++) {
            int sold = covered.shorts.get(at);
            passLongsOn(sold, covered, protecting);
            coverWithStock(sold, legs.left[sold], protecting);
        }
        // Long stock can both cover and be protected, in a collar. Short stock must choose, and protection saves more.
        if (shares < 0) {
            protectStock(protecting);
        }
        matches.sortWidestFirst(covered.made);
        for (int at = 0; at < covered.made.size() && matches.width(covered.made.get(at)) > 0; at++) {
            int match = covered.made.get(at);
            long units = unitsThatStockTakes(matches.sold[match], matches.units[match]);
            covered.release(match, units);
            coverWithStock(matches.sold[match], units, protecting);
        }
        protectStock(protecting);
    }

    /** While it narrows a spread, the stock covers a dearer short than this one, which passes its long on to this. */
    private void passLongsOn(int sold, Ladder covered, Ladder protecting) {
        while (legs.left[sold] > 0 && shares != 0 && covered.made.size() > 0) {
            int match = narrowings.mostNarrowedBy(sold, covered);
            long units = match == NONE
                    ? 0
                    : unitsThatStockTakes(matches.sold[match], Math.min(matches.units[match], legs.left[sold]));
            if (units == 0) {
                return;
            }
            covered.release(match, units);
            covered.match(sold, matches.bought[match], units);
            narrowings.replaced(match);
            coverWithStock(matches.sold[match], units, protecting);
        }
    }

    private void protectStock(Ladder protecting) {
        for (int at = 0; at < protecting.byRung.longs.size(); at++) {
            int bought = protecting.byRung.longs.get(at);
            Shape shape = legs.isCall(bought) ? Shape.PROTECTIVE_CALL : Shape.PROTECTIVE_PUT;
            combineWithStock(shape, legs.left[bought], bought, Strategy.NO_LEG);
        }
    }

    /** A long at the short's own strike makes a conversion. A put at a lower strike makes a collar. */
    private void coverWithStock(int sold, long units, Ladder protecting) {
        if (units == 0) {
            return;
        }
        long[] left = legs.left;
        long toLeave = left[sold] - units;
        long expiry = legs.expiries[sold];
        boolean isCall = legs.isCall(sold);
        FreeLongs longs = collarsExpireTogether ? protecting.byExpiry : protecting.byRung;
        int at = longs.above(-legs.rungs[sold] - 1, expiry);
        int end = longs.above(isCall ? Long.MAX_VALUE : -legs.rungs[sold], expiry);
        for (; left[sold] > toLeave && shares != 0; at++) {
            // Stock that is too little for a contract can still go with a long that has no more units left than it.
            long mostUnits = unitsThatStockTakes(sold, left[sold] - toLeave) > 0 ? Long.MAX_VALUE : unitsOfStock(sold);
            at = longs.first(at, end, expiry, mostUnits);
            if (at == NONE) {
                break;
            }
            int bought = longs.longs.get(at);
            Shape conversion = isCall ? Shape.CONVERSION : Shape.REVERSE_CONVERSION;
            combineWithStock(
                    legs.strikes[bought] == legs.strikes[sold] ? conversion : Shape.COLLAR,
                    Math.min(left[sold] - toLeave, left[bought]),
                    sold,
                    bought);
        }
        combineWithStock(isCall ? Shape.COVERED_CALL : Shape.COVERED_PUT, left[sold] - toLeave, sold, Strategy.NO_LEG);
    }

    private void combineWithStock(Shape shape, long wanted, int one, int other) {
        long units = unitsThatStockTakes(one, wanted);
        if (units > 0) {
            long taken = Long.signum(shares) * legs.sharesFor(one, units);
            shares -= taken;
            combine(shape, units, taken, one, other);
        }
    }

    private void pairStraddles(int today) {
        int nextPut = 0;
        for (int at = 0; at < calls.shorts.size(); at++) {
            int call = calls.shorts.get(at);
            while (nextPut < puts.shorts.size() && legs.left[call] > 0 && !legs.hasExpired(call, today)) {
                int put = puts.shorts.get(nextPut);
                if (legs.left[put] == 0 || legs.hasExpired(put, today)) {
                    nextPut++;
                } else {
                    combine(Shape.STRADDLE, Math.min(legs.left[call], legs.left[put]), 0, call, put);
                }
            }
        }
    }

    private void combine(Shape shape, long units, long sharesTaken, int one, int other) {
        ladderOf(one).take(one, units);
        if (other != Strategy.NO_LEG) {
            ladderOf(other).take(other, units);
        }
        boolean isCall = legs.isCall(one);
        listener.combination(shape, units, sharesTaken, isCall ? one : other, isCall ? other : one);
    }

    private Ladder ladderOf(int leg) {
        return legs.isCall(leg) ? calls : puts;
    }

    /** All of these units of the option if there is stock enough, and otherwise only whole contracts. */
    private long unitsThatStockTakes(int option, long wanted) {
        long units = unitsOfStock(option);
        return units >= wanted ? wanted : legs.inWholeContracts(option, units);
    }

    /** How many units of the option the stock that is left would deliver. */
    private long unitsOfStock(int option) {
        return legs.unitsFor(option, Math.abs(shares));
    }
}
