package org.shortfall.fix.reports;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.Instrument;
import org.shortfall.model.naming.Symbols;

/**
 * A summary's price as it was sent. A venue makes it from the legs' prices as their sum, as their average for a strip, by their
 * values where their multipliers differ, or from the options alone where the other legs are a hedge. No field says which.
 */
record NetPrice(BigDecimal price, BigDecimal lots) {
    static final BigDecimal SHARES_IN_OPTION = BigDecimal.valueOf(100);

    private static final int LEAST_PLACES = 2;

    /** @param asSent its price before any scale */
    record Leg(Execution fill, BigDecimal asSent, @Nullable Instrument defined) {
        BigDecimal size() {
            return fill.exactSize().toBigDecimal();
        }

        BigDecimal points() {
            return fill.exactQuantity().toBigDecimal().multiply(asSent);
        }

        BigDecimal value() {
            return valueOf(fill, defined);
        }

        boolean isOption() {
            return defined == null
                    ? Symbols.isOsi(fill.instrument())
                    : defined.kind().isOption();
        }
    }

    /** An instrument that is not defined is taken to have the usual multiplier. */
    static BigDecimal valueOf(Execution fill, @Nullable Instrument defined) {
        BigDecimal usual = Symbols.isOsi(fill.instrument()) ? SHARES_IN_OPTION : BigDecimal.ONE;
        return fill.exactQuantity()
                .toBigDecimal()
                .multiply(Decimals.toBigDecimal(fill.price()))
                .multiply(defined == null ? usual : defined.exactMultiplier().toBigDecimal());
    }

    boolean followsFrom(List<Leg> legs) {
        List<Leg> options = legs.stream().filter(Leg::isOption).toList();
        BigDecimal value = sum(legs, Leg::value);
        return isPriceOf(sum(legs, Leg::points), legs)
                || (!options.isEmpty() && isPriceOf(sum(options, Leg::points), options))
                || legs.stream()
                        .filter(unit -> unit.value().signum() != 0)
                        .map(unit -> value.multiply(unit.points()).divide(unit.value(), MathContext.DECIMAL128))
                        .anyMatch(points -> isPriceOf(points, legs));
    }

    /** The price may be rounded at its last place. */
    private boolean isPriceOf(BigDecimal points, List<Leg> legs) {
        BigDecimal rounding =
                BigDecimal.valueOf(5, Math.max(price.stripTrailingZeros().scale(), LEAST_PLACES) + 1);
        return Stream.of(lots.abs(), sum(legs, Leg::size))
                .anyMatch(units ->
                        points.abs().subtract(price.abs().multiply(units)).abs().compareTo(rounding.multiply(units))
                                <= 0);
    }

    private static BigDecimal sum(List<Leg> legs, Function<Leg, BigDecimal> figure) {
        return legs.stream().map(figure).reduce(BigDecimal.ZERO, BigDecimal::add);
    }
}
