package org.shortfall.model;

/**
 * An operator's price, which is the mark until a {@link PriceRelease} whatever the ticks say.
 *
 * @param timeNs when it was given, which decides its side of a split
 */
public record PriceOverride(String instrument, long price, String operator, String reason, long timeNs)
        implements Input.ForEveryShard {
    public PriceOverride {
        Limits.name("instrument", instrument);
        Limits.price("price", price);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
    }
}
