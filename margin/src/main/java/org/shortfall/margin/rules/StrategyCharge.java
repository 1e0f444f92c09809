package org.shortfall.margin.rules;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A strategy under method {@code rules}, or what is left of one position on its own.
 *
 * @param name such as {@code iron condor} or {@code long stock}
 * @param subject the underlying of a strategy, or a lone leg's instrument
 * @param maintenance what it needs with options left out of equity, as brokers state it
 * @param formula how that comes about, in words
 * @param worstPrice for a spread that is charged a greatest loss, the price at expiry that brings it
 */
public record StrategyCharge(
        String name,
        int subject,
        int currency,
        List<Portion> legs,
        BigDecimal maintenance,
        String formula,
        @Nullable Long worstPrice) {

    /**
     * So many of a position's units, which are negative if it is short.
     *
     * @param listing with the mark that a unit is valued at
     */
    public record Portion(int instrument, MarkedTerms listing, BigDecimal units) {
        BigDecimal optionValue() {
            return listing.terms().kind().isOption()
                    ? Rules.times(units, Rules.longOptionCharge(listing.mark()))
                    : ZERO;
        }

        Portion with(BigDecimal otherUnits) {
            return new Portion(instrument, listing, otherUnits);
        }
    }

    public BigDecimal longOptionValue() {
        return optionValue(1);
    }

    /** It is not negative. */
    public BigDecimal shortOptionValue() {
        return optionValue(-1).negate();
    }

    /** Equity has the options' value in it, so the requirement takes that out again. */
    public BigDecimal charge() {
        return maintenance.add(longOptionValue()).subtract(shortOptionValue());
    }

    /** The part of the charge that a house multiplier leaves alone: as much of it as is the long options' value. */
    BigDecimal exempt() {
        return charge().min(longOptionValue());
    }

    private BigDecimal optionValue(int sign) {
        BigDecimal value = ZERO;
        for (Portion leg : legs) {
            value = leg.units.signum() == sign ? value.add(leg.optionValue()) : value;
        }
        return value;
    }
}
