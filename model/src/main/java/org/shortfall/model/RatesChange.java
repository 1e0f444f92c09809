package org.shortfall.model;

import static java.util.Objects.requireNonNullElse;
import static org.shortfall.model.InstrumentChange.either;

import org.jspecify.annotations.Nullable;

/** Some of an instrument's {@link Rates}. A null keeps its rate. */
public record RatesChange(
        @Nullable Long longRate,
        @Nullable Long shortRate,
        @Nullable Long optionRate,
        @Nullable Long moveDown,
        @Nullable Long moveUp,
        @Nullable Long addonRate,
        @Nullable Long maxMove,
        @Added @Nullable Long leverage) {
    public static final RatesChange NONE = of(null, null);

    public RatesChange {
        var _ = new Rates(
                requireNonNullElse(longRate, 0L),
                requireNonNullElse(shortRate, 0L),
                requireNonNullElse(optionRate, 0L),
                requireNonNullElse(moveDown, 0L),
                requireNonNullElse(moveUp, 0L),
                requireNonNullElse(addonRate, 0L),
                maxMove,
                leverage,
                0);
    }

    /** The rates for long and short positions under the method {@code rules}. */
    public static RatesChange of(@Nullable Long longRate, @Nullable Long shortRate) {
        return new RatesChange(longRate, shortRate, null, null, null, null, null, null);
    }

    public static RatesChange ofLeverage(long leverage) {
        return new RatesChange(null, null, null, null, null, null, null, leverage);
    }

    public Rates applyTo(Rates old) {
        int stated = (longRate == null ? 0 : Rates.LONG)
                | (shortRate == null ? 0 : Rates.SHORT)
                | (optionRate == null ? 0 : Rates.OPTION)
                | (moveDown == null ? 0 : Rates.DOWN)
                | (moveUp == null ? 0 : Rates.UP);
        return new Rates(
                requireNonNullElse(longRate, old.longRate()),
                requireNonNullElse(shortRate, old.shortRate()),
                requireNonNullElse(optionRate, old.optionRate()),
                requireNonNullElse(moveDown, old.moveDown()),
                requireNonNullElse(moveUp, old.moveUp()),
                requireNonNullElse(addonRate, old.addonRate()),
                either(maxMove, old.ownMaxMove()),
                requireNonNullElse(leverage, old.leverage()),
                old.statedDefaults() | stated);
    }

    RatesChange then(RatesChange later) {
        return new RatesChange(
                either(later.longRate, longRate),
                either(later.shortRate, shortRate),
                either(later.optionRate, optionRate),
                either(later.moveDown, moveDown),
                either(later.moveUp, moveUp),
                either(later.addonRate, addonRate),
                either(later.maxMove, maxMove),
                either(later.leverage, leverage));
    }
}
