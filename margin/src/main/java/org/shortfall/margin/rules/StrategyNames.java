package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.shortfall.margin.rules.StrategyCharge.Portion;
import org.shortfall.model.Kind;

/** What traders call each strategy, and its formula in words. No figure depends on these. */
final class StrategyNames {
    static final String GREATEST_LOSS = "the greatest loss at expiry";
    static final String SHORTS_APART =
            "each short's naked figure less its long's loan value, or the distance between their strikes if that is less";

    static final String LEGS_ALONE = "its legs on their own, as the strategy would cost no less";

    private StrategyNames() {}

    static String of(Strategy.Shape shape, List<Portion> legs) {
        if (shape == Strategy.Shape.STRADDLE) {
            return distinct(legs, Terms::strike) == 1 ? "short straddle" : "short strangle";
        }
        return lowerCase(shape).replace('_', ' ');
    }

    static String formulaOf(Strategy.Shape shape) {
        return switch (shape) {
            case STRADDLE -> "the greater naked figure and the other leg's value";
            case COVERED_CALL -> "the amount in the money, and long_rate x the lesser of stock and strike";
            case COVERED_PUT -> "the amount in the money, and the stock's own charge";
            case PROTECTIVE_PUT, PROTECTIVE_CALL ->
                "10% of the strike and the amount out of the money, or the stock's own charge if that is less";
            case COLLAR ->
                "the call's amount in the money, and the lesser of long_rate x its strike and 10% of the put's strike"
                        + " with the put's amount out of the money";
            case CONVERSION, REVERSE_CONVERSION -> "10% of the strike, and the short option's amount in the money";
        };
    }

    static String ofLone(Portion leg) {
        return (leg.units().signum() > 0 ? "long " : "short ")
                + lowerCase(terms(leg).kind());
    }

    /** {@code each} is its maintenance for a unit. */
    static String formulaOfLone(Portion leg, long each) {
        Terms terms = terms(leg);
        boolean isLong = leg.units().signum() > 0;
        if (terms.kind().isOption()) {
            return !isLong
                    ? "its value, and option_rate x the underlying less the amount out of the money, or its floor"
                    : each < 0 ? "a loan of a quarter of its value, with over nine months to run" : "paid for in full";
        } else if (terms.kind() == Kind.FUTURE) {
            return "contract_margin for each contract";
        }
        long byRate = Rules.share(
                isLong ? terms.rates().longRate() : terms.rates().shortRate(),
                leg.listing().mark());
        if (each != byRate) {
            return terms.kind() == Kind.BOND
                    ? "7% of its face value"
                    : "the least charge for a short share at this price";
        }
        return isLong ? "long_rate x its value" : "short_rate x its value";
    }

    /** The legs are the puts and then the calls, each by strike. */
    static String ofSpread(List<Portion> legs) {
        boolean oneKind = distinct(legs, Terms::kind) == 1;
        String kind = oneKind ? lowerCase(terms(legs.getFirst()).kind()) + " " : "";
        if (distinct(legs, Terms::expiryOrder) > 1) {
            return kind + (distinct(legs, Terms::strike) == 1 ? "calendar spread" : "diagonal spread");
        } else if (legs.size() == 2) {
            return kind + "vertical spread";
        } else if (oneKind && legs.size() == 3 && areInProportion(legs, 1, -2, 1)) {
            return kind + "butterfly";
        } else if (legs.size() == 4 && areInProportion(legs, 1, -1, -1, 1)) {
            return oneKind ? kind + "condor" : ofFourLegs(legs);
        }
        return kind + "spread";
    }

    private static String ofFourLegs(List<Portion> legs) {
        long lowPut = terms(legs.get(0)).strike();
        long highPut = terms(legs.get(1)).strike();
        long lowCall = terms(legs.get(2)).strike();
        long highCall = terms(legs.get(3)).strike();
        if (lowPut == lowCall && highPut == highCall) {
            return "box spread";
        }
        return highPut == lowCall ? "iron butterfly" : highPut < lowCall ? "iron condor" : "spread";
    }

    private static boolean areInProportion(List<Portion> legs, int... ratios) {
        BigDecimal first = legs.getFirst().units();
        for (int at = 0; at < ratios.length; at++) {
            if (legs.get(at).units().compareTo(first.multiply(BigDecimal.valueOf(ratios[at]))) != 0) {
                return false;
            }
        }
        return true;
    }

    private static long distinct(List<Portion> legs, Function<Terms, Object> term) {
        return legs.stream().map(leg -> term.apply(terms(leg))).distinct().count();
    }

    private static Terms terms(Portion leg) {
        return leg.listing().terms();
    }

    private static String lowerCase(Enum<?> name) {
        return name.name().toLowerCase(Locale.ROOT);
    }
}
