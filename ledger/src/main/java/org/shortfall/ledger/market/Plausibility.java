package org.shortfall.ledger.market;

import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/** Whether a price is believable beside another. Doubles are exact enough here, and give the same bits on every machine. */
public final class Plausibility {
    /** A move of this size is small in itself: it is a few price steps of a penny stock or a defaulted bond. */
    public static final long SMALL_MOVE = Decimals.ONE / 10;

    private static final long LARGEST_SMALL_MOVE_OF_A_FUTURE = 5 * Decimals.ONE;

    /** An eighth, which is under every kind's default {@code max_move}. */
    private static final int USUAL_MOVE_SHIFT = 3;

    private Plausibility() {}

    /** The quick test, which is enough unless the instrument {@linkplain #hasNarrowMaxMove has a narrow bound}. */
    public static boolean isUsualMove(long mark, long price) {
        return Math.abs(price - mark) <= mark >> USUAL_MOVE_SHIFT;
    }

    static boolean hasNarrowMaxMove(Terms terms) {
        return terms.rates().maxMove(terms.kind(), Version.CURRENT) < Decimals.ONE >> USUAL_MOVE_SHIFT;
    }

    /** How far a mark may move from this one by its {@code max_move} alone. */
    public static long tolerance(Terms terms, long reference, Version version) {
        long size = Math.abs(reference);
        long maxMove = terms.rates().maxMove(terms.kind(), version);
        if ((double) size * maxMove / Decimals.ONE > 2.0 * Limits.MAX_PRICE) {
            return 2 * Limits.MAX_PRICE;
        }
        return size / Decimals.ONE * maxMove + size % Decimals.ONE * maxMove / Decimals.ONE;
    }

    public static boolean ofMark(Terms terms, long reference, long mark, Version version) {
        return Math.abs(mark - reference) <= tolerance(terms, reference, version)
                || isSmallMove(terms, reference, mark);
    }

    /** A {@code max_move} that is wide enough for a volatile stock still must not admit a slipped decimal point. */
    public static boolean ofFill(Terms terms, long mark, long price, Version version) {
        return ofMagnitude(terms, mark, price, version)
                && (!version.has(RuleChange.FILLS_WITHIN_MAX_MOVE) || ofMark(terms, mark, price, version));
    }

    /** Finds only a gross error, as suits a position that is carried at the price of an earlier day. */
    public static boolean ofMagnitude(Terms terms, long mark, long price, Version version) {
        return version.has(RuleChange.TWOFOLD_TRADE_PRICES)
                ? isWithinTwofold(mark, price) || isWithinTwofold(-mark, -price) || isSmallMove(terms, mark, price)
                : isOfSameMagnitude(terms, mark, price);
    }

    public static boolean isOfSameMagnitude(Terms terms, long mark, long price) {
        return isWithinTenfold(mark, price)
                || isWithinTenfold(-mark, -price)
                || (terms.kind() == Kind.FUTURE && isSmallMove(terms, mark, price));
    }

    /** False if either is negative. */
    public static boolean isWithinTwofold(long one, long other) {
        return one <= 2 * other && other <= 2 * one;
    }

    /** False if either is negative. */
    public static boolean isWithinTenfold(long one, long other) {
        return one <= 10 * other && other <= 10 * one;
    }

    /** Near zero any tick is a large share of the price, so a move that is small in itself is believed too. */
    private static boolean isSmallMove(Terms terms, long from, long to) {
        long move = Math.abs(to - from);
        return switch (terms.kind()) {
            case FUTURE -> move <= smallMoveOfFuture(terms);
            // A low exchange rate only means that the currency's unit is small, so a
            // small move in it can still be a misprint.
            case FX -> false;
            default -> move <= SMALL_MOVE && (from == 0 || isWithinTenfold(from, to));
        };
    }

    /** Futures are quoted at any scale and can pass through zero, so the move that the margin covers sets the scale. */
    private static long smallMoveOfFuture(Terms terms) {
        double covered = (double) terms.contractMargin()
                * Decimals.ONE
                / terms.multiplier().hundredMillionths();
        return terms.contractMargin() == 0 ? SMALL_MOVE : Math.min((long) covered, LARGEST_SMALL_MOVE_OF_A_FUTURE);
    }
}
