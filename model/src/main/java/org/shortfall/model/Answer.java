package org.shortfall.model;

/**
 * An account's margin at one tag.
 *
 * @param priceAgeMs an upper bound on the age of the prices behind it, or {@link #UNKNOWN_AGE}
 */
public record Answer(String account, Margin margin, Tag tag, int priceAgeMs, boolean stale) {
    public static final int UNKNOWN_AGE = Integer.MAX_VALUE;

    /** The same answer once more time has passed, such as the time that a call took. */
    public Answer agedBy(long elapsedMs) {
        int ageMs = (int) Math.min(UNKNOWN_AGE, priceAgeMs + elapsedMs);
        return new Answer(account, margin, tag, ageMs, stale || ageMs > Limits.FRESH_MS);
    }
}
