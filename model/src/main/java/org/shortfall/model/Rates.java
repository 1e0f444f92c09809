package org.shortfall.model;

/** An instrument's margin rates, as {@link Decimals}. */
public record Rates(long longRate, long shortRate, long optionRate, long moveDown, long moveUp, long addonRate) {
    public static final Rates DEFAULT = new Rates(25_000_000, 30_000_000, 20_000_000, 15_000_000, 15_000_000, 0);

    public Rates {
        Limits.rate("long_rate", longRate);
        Limits.rate("short_rate", shortRate);
        Limits.rate("option_rate", optionRate);
        Limits.decimal("move_down", moveDown, 0, Decimals.ONE);
        Limits.rate("move_up", moveUp);
        Limits.rate("addon_rate", addonRate);
    }
}
