package org.shortfall.model;

/** Ends a {@link PriceOverride}, so that the latest tick is the mark again. */
public record PriceRelease(String instrument, String operator, String reason) implements Input.ForEveryShard {
    public PriceRelease {
        Limits.name("instrument", instrument);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
    }
}
