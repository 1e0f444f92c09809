package org.shortfall.model;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/**
 * What a row of a {@link Schedule} states. Rates are {@link Decimals}, and a null is left to a less specific row.
 *
 * @param addonAbove the value of a position in a stock, in whole dollars, beyond which {@code addonRate} is added
 */
public record HouseRates(
        @Nullable Long longRate,
        @Nullable Long shortRate,
        @Nullable Long optionRate,
        @Nullable Long moveDown,
        @Nullable Long moveUp,
        @Nullable Long addonRate,
        @Nullable Long addonAbove) {
    public static final HouseRates NONE = new HouseRates(null, null, null, null, null, null, null);

    public HouseRates {
        Limits.rate("long_rate", requireNonNullElse(longRate, 0L));
        Limits.rate("short_rate", requireNonNullElse(shortRate, 0L));
        Limits.rate("option_rate", requireNonNullElse(optionRate, 0L));
        Limits.decimal("move_down", requireNonNullElse(moveDown, 0L), 0, Decimals.ONE);
        Limits.rate("move_up", requireNonNullElse(moveUp, 0L));
        Limits.rate("addon_rate", requireNonNullElse(addonRate, 0L));
        Limits.whole("addon_above", requireNonNullElse(addonAbove, 0L), 0, Long.MAX_VALUE);
        if ((addonRate == null) != (addonAbove == null)) {
            throw new InvalidInputException("addon_rate and addon_above go together: give both or neither");
        }
    }

    public static HouseRates ofLongRate(long rate) {
        return new HouseRates(rate, null, null, null, null, null, null);
    }

    /** These, and for each that is not stated, the other's. */
    public HouseRates orElse(HouseRates other) {
        return new HouseRates(
                first(longRate, other.longRate),
                first(shortRate, other.shortRate),
                first(optionRate, other.optionRate),
                first(moveDown, other.moveDown),
                first(moveUp, other.moveUp),
                first(addonRate, other.addonRate),
                first(addonAbove, other.addonAbove));
    }

    private static @Nullable Long first(@Nullable Long own, @Nullable Long other) {
        return own == null ? other : own;
    }
}
