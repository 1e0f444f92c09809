package org.shortfall.ledger.actions;

import java.math.BigInteger;
import java.util.List;
import org.shortfall.model.Instrument;
import org.shortfall.model.Limits;

/** New shares for old. Every result is cut towards zero, so that longs and shorts mirror each other. */
public record Ratio(long newShares, long oldShares) {

    public BigInteger quantity(BigInteger before) {
        return before.multiply(BigInteger.valueOf(newShares)).divide(BigInteger.valueOf(oldShares));
    }

    public long price(long before) {
        return scale(before, oldShares, newShares, Limits.MAX_PRICE);
    }

    public long priceBefore(long after) {
        return scale(after, newShares, oldShares, Limits.MAX_PRICE);
    }

    boolean convertsExactly(long price) {
        return price % newShares * oldShares % newShares == 0 && Math.abs(price(price)) < Limits.MAX_PRICE;
    }

    public List<Long> scenarios(List<Long> before) {
        return before.stream().map(this::price).toList();
    }

    long liquidQuantity(long before) {
        return before == Instrument.ALWAYS_LIQUID ? before : units(before);
    }

    /** An option keeps its multiplier if each contract becomes whole contracts, or if no multiplier would do. */
    long optionMultiplier(long before) {
        long after = units(before);
        return newShares % oldShares == 0 || after < 1 || after > Limits.MAX_MULTIPLIER ? before : after;
    }

    private long units(long before) {
        return scale(before, newShares, oldShares, Instrument.ALWAYS_LIQUID / 2);
    }

    /** Both factors are at most 10^9, so the remainder's product fits. */
    private static long scale(long value, long times, long over, long limit) {
        if (Math.abs(value / over) > limit / times) {
            return Long.signum(value) * limit;
        }
        return Math.clamp(value / over * times + value % over * times / over, -limit, limit);
    }
}
