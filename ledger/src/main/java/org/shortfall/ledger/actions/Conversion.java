package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Added;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Multiplier;

/**
 * What one split did to one instrument: the stock, or an option on it.
 *
 * @param ratio what converts its quantities and prices
 * @param position where it took effect
 * @param before the terms until then
 * @param scenarios the vector until then
 * @param override the operator's price that was the mark then, if any
 * @param delivery what converts an option's deliverable, where nothing else of it changes
 */
public record Conversion(
        Ratio ratio,
        long effectiveNs,
        long position,
        Instrument before,
        List<Long> scenarios,
        @Nullable Long override,
        @Added @Nullable Ratio delivery) {

    /**
     * The same split as the clearing house applies it. Unless it is whole, an option goes on trading as it did, at the
     * same strike and multiplier, and delivers the new shares for its old ones.
     */
    public Conversion asCleared() {
        return before.kind().isOption() && !ratio.isWhole()
                ? new Conversion(Ratio.NONE, effectiveNs, position, before, scenarios, override, ratio)
                : this;
    }

    /** Restates terms that were given for the old shares. */
    public Instrument terms(Instrument old) {
        boolean isOption = old.kind().isOption();
        return resized(
                old,
                ratio.price(old.price()),
                isOption ? ratio.optionMultiplier(old.exactMultiplier()) : old.exactMultiplier(),
                isOption ? Math.max(1, ratio.price(old.strike())) : old.strike(),
                ratio.liquidQuantity(old.liquidQuantity()),
                delivery == null ? old.deliverable() : delivery.deliverable(delivers(old)));
    }

    static Multiplier delivers(Instrument option) {
        return Objects.requireNonNullElse(option.deliverable(), option.exactMultiplier());
    }

    static Instrument resized(
            Instrument terms,
            long price,
            Multiplier multiplier,
            long strike,
            long liquidQuantity,
            @Nullable Multiplier deliverable) {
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
                terms.feed(),
                terms.kind().isOption() ? deliverable : null,
                terms.ownRisk());
    }

    /** A split changes an option's multiplier or its contracts, never both. */
    BigDecimal quantity(BigDecimal held) {
        return multiplierAfter().equals(before.exactMultiplier()) ? ratio.quantity(held) : held;
    }

    /** What the fraction of a new share, left over from converting this quantity, is worth at an old price. */
    BigDecimal cashInLieu(BigDecimal held, long price) {
        BigDecimal newShares = BigDecimal.valueOf(ratio.newShares());
        BigDecimal kept = unitsAfter(held).multiply(BigDecimal.valueOf(ratio.oldShares()));
        // It is exact whenever the converted price is, so that equity does not move.
        int places = Decimals.PLACES
                + Math.max(
                        Decimals.shortest(unitsBefore(held)).scale(),
                        Decimals.shortest(unitsAfter(held)).scale());
        return unitsBefore(held)
                .multiply(newShares)
                .subtract(kept)
                .multiply(Decimals.toBigDecimal(price))
                .divide(newShares, places, RoundingMode.HALF_EVEN);
    }

    /** The fraction's worth, and also what cutting the converted price to 8 decimals takes from the position's. */
    BigDecimal valueLost(BigDecimal held, long price) {
        return unitsBefore(held)
                .multiply(Decimals.toBigDecimal(price))
                .subtract(unitsAfter(held).multiply(Decimals.toBigDecimal(ratio.price(price))));
    }

    BigDecimal unitsBefore(BigDecimal held) {
        return held.multiply(before.exactMultiplier().toBigDecimal());
    }

    private BigDecimal unitsAfter(BigDecimal held) {
        return quantity(held).multiply(multiplierAfter().toBigDecimal());
    }

    Multiplier multiplierAfter() {
        return before.kind().isOption() ? ratio.optionMultiplier(before.exactMultiplier()) : before.exactMultiplier();
    }
}
