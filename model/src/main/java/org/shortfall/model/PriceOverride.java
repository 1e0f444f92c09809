package org.shortfall.model;

/**
 * An operator's price, which is the mark until a {@link PriceRelease} whatever the ticks say.
 *
 * @param timeNs when it was given, which decides its side of a split, and whether a later override or release stands
 * @param undated its row gave no time, so this is when it was sent, and the same row may have been sent before
 * @param goodUntilNs until when it counts as fresh. With zero it is stale at once
 */
public record PriceOverride(
        String instrument,
        long price,
        String operator,
        String reason,
        long timeNs,
        @Added(since = Version.V6, dispensable = true) boolean undated,
        @Added(since = Version.V6) long goodUntilNs)
        implements Input.ForEveryShard {
    public PriceOverride {
        Limits.name("instrument", instrument);
        Limits.price("price", price);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
        Limits.whole("good_until", goodUntilNs, 0, Long.MAX_VALUE);
    }

    public PriceOverride(String instrument, long price, String operator, String reason, long timeNs, boolean undated) {
        this(instrument, price, operator, reason, timeNs, undated, 0);
    }

    public PriceOverride(String instrument, long price, String operator, String reason, long timeNs) {
        this(instrument, price, operator, reason, timeNs, false);
    }

    /** The same override, given for this name at this time. */
    public PriceOverride given(String name, long givenNs) {
        return new PriceOverride(name, price, operator, reason, givenNs, false, goodUntilNs);
    }

    /** The same override, vouched for until this time. */
    public PriceOverride goodUntil(long untilNs) {
        return new PriceOverride(instrument, price, operator, reason, timeNs, undated, untilNs);
    }
}
