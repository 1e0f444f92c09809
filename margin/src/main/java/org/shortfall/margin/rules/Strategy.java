package org.shortfall.margin.rules;

import java.util.ArrayList;
import java.util.List;

/**
 * Legs that method {@code rules} charges together. It holds no price, so a tick only reprices it: see {@link
 * Maintenance}. An option is named by its index among those given to {@link Pairing}, and units are whole.
 */
public sealed interface Strategy {
    int NO_LEG = -1;

    /** What a {@link Combination} is. Each says whether its call and its put are long (1), short (-1) or absent (0). */
    public enum Shape {
        STRADDLE(-1, -1),
        COVERED_CALL(-1, 0),
        COVERED_PUT(0, -1),
        PROTECTIVE_PUT(0, 1),
        PROTECTIVE_CALL(1, 0),
        COLLAR(-1, 1),
        CONVERSION(-1, 1),
        REVERSE_CONVERSION(1, -1);

        public final int callSign;
        public final int putSign;

        Shape(int callSign, int putSign) {
            this.callSign = callSign;
            this.putSign = putSign;
        }
    }

    /**
     * So many units of a call, a put or both, with the stock that they deliver.
     *
     * @param shares the units of stock that it takes: negative if they are short, and zero for a straddle
     * @param call {@link #NO_LEG} if it has none, and likewise {@code put}
     */
    record Combination(Shape shape, long units, long shares, int call, int put) implements Strategy {}

    /**
     * Short options, each with a long one of its kind, and no long that expires before any of the shorts.
     *
     * @param worstPrice the lowest strike at which it loses most at expiry, or -1 if it can't lose
     */
    record Spread(List<Cover> covers, long worstPrice) implements Strategy {}

    /**
     * So many units of a short option, and of the long one that covers it.
     *
     * @param width the most that a unit of the two can lose at expiry
     * @param lossAtWorst what a unit of the two loses at the price where the whole spread loses most. It is negative for
     *     a gain, and zero if the spread can't lose
     */
    record Cover(long units, int shortLeg, int longLeg, long width, long lossAtWorst) {}

    /** Makes records of what a {@link Pairing} chooses. */
    final class Collector implements Pairing.Listener {
        final List<Strategy> strategies = new ArrayList<>();
        private List<Cover> covers = new ArrayList<>();

        @Override
        public void combination(Shape shape, long units, long shares, int call, int put) {
            strategies.add(new Combination(shape, units, shares, call, put));
        }

        @Override
        public void cover(long units, int shortLeg, int longLeg, long width, long lossAtWorst) {
            covers.add(new Cover(units, shortLeg, longLeg, width, lossAtWorst));
        }

        @Override
        public void spread(long worstPrice) {
            strategies.add(new Spread(covers, worstPrice));
            covers = new ArrayList<>();
        }
    }
}
