package org.shortfall.model;

/** Ends a {@link PriceOverride}, so that the latest tick is the mark again. */
public record PriceRelease(
        String instrument,
        String operator,
        String reason,
        @Added(since = Version.V6) long statedAtNs) implements Input.ForEveryShard, Stated<PriceRelease> {
    public PriceRelease {
        Limits.name("instrument", instrument);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
    }

    public PriceRelease(String instrument, String operator, String reason) {
        this(instrument, operator, reason, UNDATED);
    }

    @Override
    public PriceRelease statedAt(long timeNs) {
        return new PriceRelease(instrument, operator, reason, timeNs);
    }
}
