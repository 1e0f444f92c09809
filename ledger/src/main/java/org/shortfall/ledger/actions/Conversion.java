package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;

/**
 * What one split did to one instrument: the stock, or an option on it.
 *
 * @param position where it took effect
 * @param before the terms until then
 * @param scenarios the vector until then
 * @param override the operator's price that was the mark then, if any
 */
public record Conversion(
        Ratio ratio,
        long effectiveNs,
        long position,
        Instrument before,
        List<Long> scenarios,
        @Nullable Long override) {

    /** Restates terms that were given for the old shares. */
    public Instrument terms(Instrument old) {
        boolean isOption = old.kind().isOption();
        return resized(
                old,
                ratio.price(old.price()),
                isOption ? ratio.optionMultiplier(old.multiplier()) : old.multiplier(),
                isOption ? Math.max(1, ratio.price(old.strike())) : old.strike(),
                ratio.liquidQuantity(old.liquidQuantity()));
    }

    static Instrument resized(Instrument terms, long price, long multiplier, long strike, long liquidQuantity) {
        return new Instrument(
                terms.instrument(),
                terms.kind(),
                price,
                multiplier,
                terms.underlying(),
                strike,
                terms.expiry(),
                terms.contractMargin(),
                terms.rates(),
                liquidQuantity,
                terms.currency(),
                terms.feed());
    }

    /** A split changes an option's multiplier or its contracts, never both. */
    BigInteger quantity(BigInteger held) {
        return multiplierAfter() == before.multiplier() ? ratio.quantity(held) : held;
    }

    /** What the fraction of a new share, left over from converting this quantity, is worth at an old price. */
    BigDecimal cashInLieu(BigInteger held, long price) {
        BigDecimal newShares = BigDecimal.valueOf(ratio.newShares());
        BigDecimal kept = unitsAfter(held).multiply(BigDecimal.valueOf(ratio.oldShares()));
        return unitsBefore(held)
                .multiply(newShares)
                .subtract(kept)
                .multiply(Decimals.toBigDecimal(price))
                .divide(newShares, Decimals.PLACES, RoundingMode.HALF_EVEN);
    }

    /** The fraction's worth, and also what cutting the converted price to 8 decimals takes from the position's. */
    BigDecimal valueLost(BigInteger held, long price) {
        return unitsBefore(held)
                .multiply(Decimals.toBigDecimal(price))
                .subtract(unitsAfter(held).multiply(Decimals.toBigDecimal(ratio.price(price))));
    }

    BigDecimal unitsBefore(BigInteger held) {
        return new BigDecimal(held.multiply(BigInteger.valueOf(before.multiplier())));
    }

    private BigDecimal unitsAfter(BigInteger held) {
        return new BigDecimal(quantity(held).multiply(BigInteger.valueOf(multiplierAfter())));
    }

    private long multiplierAfter() {
        return before.kind().isOption() ? ratio.optionMultiplier(before.multiplier()) : before.multiplier();
    }
}
