package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;

/** An option while {@link Pairing} works on it. It is used again by the next pairing. */
final class OpenLeg {
    /**
     * Options that deliver alike come together. Among them the order is by strike, and then the later expiry first, as
     * that option is worth more at any price.
     */
    static final Comparator<OpenLeg> DEAREST_FIRST = (one, other) -> {
        if (!one.deliversAs(other)) {
            return one.deliveryRatio.compareTo(other.deliveryRatio);
        }
        return one.rung != other.rung ? Long.compare(one.rung, other.rung) : Long.compare(other.expiry, one.expiry);
    };

    /** In place of the ratio of an option that delivers its multiplier. It sorts first. */
    private static final BigDecimal STANDARD = BigDecimal.valueOf(-1);

    /** Two different ratios of multipliers differ within so many decimals. */
    private static final int RATIO_PLACES = 33;

    final int index;
    Terms terms;
    boolean isCall;
    boolean isLong;
    long strike;

    /** See {@link Terms#expiryOrder}. */
    long expiry;

    /** A call's strike, or the negative of a put's, so that for both kinds the lower is the dearer option. */
    long rung;

    /** The units that are not yet paired. Only its {@link Ladder} changes them. */
    long left;

    /** A long's places in its ladder's two orders. */
    int placeByRung;

    int placeByExpiry;

    /** How much stock a unit delivers. */
    private BigDecimal deliveryRatio = STANDARD;

    OpenLeg(int index, Terms terms) {
        this.index = index;
        this.terms = terms;
    }

    void open(Terms option, long units) {
        terms = option;
        isCall = option.kind() == Kind.CALL;
        isLong = units > 0;
        strike = option.strike();
        expiry = option.expiryOrder();
        rung = isCall ? strike : -strike;
        left = Math.abs(units);
        Multiplier deliverable = option.deliverable();
        deliveryRatio = deliverable == null || deliverable.equals(option.multiplier())
                ? STANDARD
                : deliverable
                        .toBigDecimal()
                        .divide(option.multiplier().toBigDecimal(), RATIO_PLACES, RoundingMode.FLOOR);
    }

    /** Only options that deliver alike pair. */
    boolean deliversAs(OpenLeg other) {
        return deliveryRatio.compareTo(other.deliveryRatio) == 0;
    }

    boolean hasExpiry() {
        return terms.expiryDay() != Terms.NO_EXPIRY;
    }

    boolean hasExpired(int today) {
        return hasExpiry() && terms.expiryDay() < today;
    }

    /** What a unit is worth at expiry, with the underlying at this price. */
    long payoff(long price) {
        return Math.max(0, isCall ? price - strike : strike - price);
    }
}
