package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Strategy.Shape;
import org.shortfall.model.Limits;
import org.shortfall.model.Multiplier;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * Chooses the strategies among one underlying's legs, in the order that docs/margin-rules.md gives. It reads holdings,
 * terms and the date, and never a mark. Whatever it leaves, fractions of a unit included, is charged on its own.
 *
 * <p>It runs on every option fill, so an instance is used again and again by one thread, and allocates nothing for an
 * ordinary holding. That is why its loops are by index.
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

    private final List<OpenLeg> legs = new ArrayList<>();
    private final List<OpenLeg> spare = new ArrayList<>();
    private final Ladder calls = new Ladder();
    private final Ladder puts = new Ladder();
    private final Narrowings narrowings = new Narrowings();
    private final OptionSpreads spreads = new OptionSpreads();
    private Listener listener = new Strategy.Collector();
    private boolean collarsExpireTogether;

    /** The units of stock that are not yet paired. */
    private long shares;

    /** The strategies as a list. See {@link #add} and {@link #pair}. */
    public static List<Strategy> of(long shares, List<HeldOption> options, int today, Version version) {
        Pairing pairing = OF_THREAD.get();
        pairing.start();
        for (HeldOption option : options) {
            pairing.add(option.terms(), option.units());
        }
        Strategy.Collector collector = new Strategy.Collector();
        pairing.pair(shares, today, version, collector);
        return collector.strategies;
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
        if (legs.size() == spare.size()) {
            spare.add(new OpenLeg(legs.size(), option));
        }
        OpenLeg leg = spare.get(legs.size());
        leg.open(option, Math.clamp(units, -MOST_UNITS, MOST_UNITS));
        legs.add(leg);
    }

    /** {@code stock} is the whole units held of the underlying, if it is a stock in the options' currency, or else zero. */
    public void pair(long stock, int today, Version version, Listener strategies) {
        if (legs.size() + Math.abs(Long.signum(stock)) < 2) {
            return;
        }
        shares = Math.clamp(stock, -MOST_UNITS, MOST_UNITS);
        collarsExpireTogether = version.has(RuleChange.COLLARS_EXPIRE_TOGETHER);
        listener = strategies;
        legs.sort(OpenLeg.DEAREST_FIRST);
        for (int from = 0, to = 0; from < legs.size(); from = to) {
            calls.clear();
            puts.clear();
            for (; to < legs.size() && legs.get(to).deliversAs(legs.get(from)); to++) {
                ladderOf(legs.get(to)).add(legs.get(to), today);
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
        calls.narrow();
        puts.narrow();
        spreads.gather(calls, puts, listener);
        pairStraddles(today);
    }

    /** The stock covers the shorts of one kind, and is protected by the longs of the other. */
    private void pairWithStock(Ladder covered, Ladder protecting) {
        narrowings.clear();
        for (int at = 0; at < covered.shorts.size(); at++) {
            OpenLeg sold = covered.shorts.get(at);
            passLongsOn(sold, covered, protecting);
            coverWithStock(sold, sold.left, protecting);
        }
        // Long stock can both cover and be protected, in a collar. Short stock must choose, and protection saves more.
        if (shares < 0) {
            protectStock(protecting);
        }
        List<Ladder.Match> matches = covered.widestFirst();
        for (int at = 0; at < matches.size() && matches.get(at).width() > 0; at++) {
            Ladder.Match match = matches.get(at);
            long units = unitsThatStockTakes(match.sold, match.units);
            covered.release(match, units);
            coverWithStock(match.sold, units, protecting);
        }
        protectStock(protecting);
    }

    /** While it narrows a spread, the stock covers a dearer short than this one, which passes its long on to this. */
    private void passLongsOn(OpenLeg sold, Ladder covered, Ladder protecting) {
        while (sold.left > 0 && shares != 0 && !covered.matches.isEmpty()) {
            Ladder.Match match = narrowings.mostNarrowedBy(sold, covered);
            long units = match == null ? 0 : unitsThatStockTakes(match.sold, Math.min(match.units, sold.left));
            if (match == null || units == 0) {
                return;
            }
            covered.release(match, units);
            covered.match(sold, match.bought, units);
            narrowings.replaced(match, covered.matches.getLast());
            coverWithStock(match.sold, units, protecting);
        }
    }

    private void protectStock(Ladder protecting) {
        for (int at = 0; at < protecting.byRung.legs.size(); at++) {
            OpenLeg bought = protecting.byRung.legs.get(at);
            combineWithStock(bought.isCall ? Shape.PROTECTIVE_CALL : Shape.PROTECTIVE_PUT, bought.left, bought, null);
        }
    }

    /** A long at the short's own strike makes a conversion. A put at a lower strike makes a collar. */
    private void coverWithStock(OpenLeg sold, long units, Ladder protecting) {
        if (units == 0) {
            return;
        }
        long toLeave = sold.left - units;
        FreeLongs longs = collarsExpireTogether ? protecting.byExpiry : protecting.byRung;
        int at = longs.above(-sold.rung - 1, sold.expiry);
        int end = longs.above(sold.isCall ? Long.MAX_VALUE : -sold.rung, sold.expiry);
        for (; sold.left > toLeave && shares != 0; at++) {
            // Stock that is too little for a contract can still go with a long that has no more units left than it.
            long mostUnits = unitsThatStockTakes(sold, sold.left - toLeave) > 0 ? Long.MAX_VALUE : unitsOfStock(sold);
            at = longs.first(at, end, sold.expiry, mostUnits);
            if (at == FreeLongs.NONE) {
                break;
            }
            OpenLeg bought = longs.legs.get(at);
            Shape conversion = sold.isCall ? Shape.CONVERSION : Shape.REVERSE_CONVERSION;
            combineWithStock(
                    bought.strike == sold.strike ? conversion : Shape.COLLAR,
                    Math.min(sold.left - toLeave, bought.left),
                    sold,
                    bought);
        }
        combineWithStock(sold.isCall ? Shape.COVERED_CALL : Shape.COVERED_PUT, sold.left - toLeave, sold, null);
    }

    private void combineWithStock(Shape shape, long wanted, OpenLeg one, @Nullable OpenLeg other) {
        long units = unitsThatStockTakes(one, wanted);
        if (units > 0) {
            long taken = Long.signum(shares) * sharesFor(one.terms, units);
            shares -= taken;
            combine(shape, units, taken, one, other);
        }
    }

    private void pairStraddles(int today) {
        int nextPut = 0;
        for (int at = 0; at < calls.shorts.size(); at++) {
            OpenLeg call = calls.shorts.get(at);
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
        ladderOf(one).take(one, units);
        int otherIndex = Strategy.NO_LEG;
        if (other != null) {
            ladderOf(other).take(other, units);
            otherIndex = other.index;
        }
        listener.combination(
                shape, units, sharesTaken, one.isCall ? one.index : otherIndex, one.isCall ? otherIndex : one.index);
    }

    private Ladder ladderOf(OpenLeg leg) {
        return leg.isCall ? calls : puts;
    }

    /** All of these units of the option if there is stock enough, and otherwise only whole contracts. */
    private long unitsThatStockTakes(OpenLeg option, long wanted) {
        long units = unitsOfStock(option);
        return units >= wanted ? wanted : units - units % Math.max(1, option.terms.wholeMultiplier());
    }

    /** How many units of the option the stock that is left would deliver. */
    private long unitsOfStock(OpenLeg option) {
        Multiplier deliverable = option.terms.deliverable();
        return deliverable == null
                ? Math.abs(shares)
                : scaled(Math.abs(shares), option.terms.multiplier(), deliverable, RoundingMode.FLOOR);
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
}
