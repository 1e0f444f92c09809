package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import org.shortfall.model.Added;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Limits;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.Quantity;
import org.shortfall.model.Version;

/**
 * New shares for old. Every result is cut towards zero, so that longs and shorts mirror each other.
 *
 * @param priceCut what a future's adjustment takes off each converted price. Holders get it in cash
 */
public record Ratio(
        long newShares,
        long oldShares,
        @Added(since = Version.V8) long priceCut) {
    static final Ratio NONE = new Ratio(1, 1);

    public Ratio(long newShares, long oldShares) {
        this(newShares, oldShares, 0);
    }

    /** The same, with the cut that converts the old price into the new. */
    Ratio carrying(OptionAdjustment.Carry carry) {
        return new Ratio(
                newShares, oldShares, scale(carry.oldPrice(), oldShares, newShares, Limits.MAX_PRICE) - carry.price());
    }

    /** An option's price is for each unit of its multiplier, so it converts as a share's would. */
    static Ratio ofMultipliers(Multiplier after, Multiplier before) {
        return new Ratio(after.hundredMillionths(), before.hundredMillionths());
    }

    /** A whole holding becomes whole shares. One that has a fraction may go on having one. */
    public BigDecimal quantity(BigDecimal before) {
        int places = Decimals.shortest(before).scale() == 0 ? 0 : Quantity.PLACES;
        return before.multiply(BigDecimal.valueOf(newShares))
                .divide(BigDecimal.valueOf(oldShares), places, RoundingMode.DOWN);
    }

    /** Whether each old share becomes a whole number of new ones. */
    public boolean isWhole() {
        return newShares % oldShares == 0;
    }

    /** What an option that delivered so many old shares delivers of the new. */
    Multiplier deliverable(Multiplier before) {
        return new Multiplier(Math.max(
                1, scale(before.hundredMillionths(), newShares, oldShares, Multiplier.MAX_HUNDRED_MILLIONTHS)));
    }

    public long price(long before) {
        return Math.clamp(
                scale(before, oldShares, newShares, Limits.MAX_PRICE) - priceCut, -Limits.MAX_PRICE, Limits.MAX_PRICE);
    }

    public long priceBefore(long after) {
        return scale(after + priceCut, newShares, oldShares, Limits.MAX_PRICE);
    }

    public boolean convertsExactly(long price) {
        return times(price, oldShares).mod(BigInteger.valueOf(newShares)).signum() == 0
                && Math.abs(price(price)) < Limits.MAX_PRICE;
    }

    public List<Long> scenarios(List<Long> before) {
        return before.stream().map(this::price).toList();
    }

    public long liquidQuantity(long before) {
        return before == Instrument.ALWAYS_LIQUID ? before : units(before);
    }

    /** Only version 1 changes it. An option keeps its multiplier if each contract becomes whole contracts, or if no multiplier would do. */
    Multiplier optionMultiplier(Multiplier before) {
        long after = before.isWhole() && !isWhole() ? units(before.wholeExact()) : 0;
        return after < 1 || after > Limits.MAX_MULTIPLIER ? before : Multiplier.of(after);
    }

    private long units(long before) {
        return scale(before, newShares, oldShares, Instrument.ALWAYS_LIQUID / 2);
    }

    private static long scale(long value, long times, long over, long limit) {
        if (Math.multiplyHigh(value, times) == (value * times) >> 63) {
            return Math.clamp(value * times / over, -limit, limit);
        }
        BigInteger most = BigInteger.valueOf(limit);
        return times(value, times)
                .divide(BigInteger.valueOf(over))
                .min(most)
                .max(most.negate())
                .longValue();
    }

    private static BigInteger times(long one, long other) {
        return BigInteger.valueOf(one).multiply(BigInteger.valueOf(other));
    }
}
