package org.shortfall.margin;

import java.util.Comparator;
import org.shortfall.model.Kind;

/** An option while {@link Pairing} works on it. */
final class OpenLeg {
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
