package org.shortfall.margin;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.Strategy.Shape;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Multiplier;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * Chooses the strategies among one underlying's legs, in the order that docs/margin-rules.md gives. It reads holdings,
 * terms and the date, and never a mark. Whatever it leaves, fractions of a unit included, is charged on its own.
 */
final class Pairing {
    /** No more of a leg's units are paired, so that sums of units fit a long. */
    static final long MOST_UNITS = Limits.MAX_QUANTITY;

    /** Two different ratios of multipliers differ within so many decimals. */
    private static final int RATIO_PLACES = 33;

    /** @param units whole, and negative if short */
    record HeldOption(Terms terms, long units) {}

    private final List<Strategy> strategies = new ArrayList<>();
    private final int today;
    private final Version version;

    /** The units of stock that are not yet paired. */
    private long shares;

    private Pairing(long shares, int today, Version version) {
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
        Pairing pairing = new Pairing(shares, today, version);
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
}
