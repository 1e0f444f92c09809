package org.shortfall.model;

import org.jspecify.annotations.Nullable;

/**
 * An operator's word that an instrument's suspect mark is right, after which it is trusted.
 *
 * @param timeNs when it was given. A mark that jumped after that stays suspect, however late this arrives
 * @param undated its row gave no time, so this is when it was sent, and the same row may have been sent before
 * @param trustedPrice only between shards: the price that the deciding one trusts, if this was about a jump there
 */
public record PriceConfirmation(
        String instrument,
        String operator,
        String reason,
        long timeNs,
        @Added boolean undated,
        @Added @Nullable Long trustedPrice)
        implements Input.ForEveryShard {
    public PriceConfirmation {
        Limits.name("instrument", instrument);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
        Limits.price("the trusted price", trustedPrice == null ? 0 : trustedPrice);
    }

    public PriceConfirmation(String instrument, String operator, String reason, long timeNs, boolean undated) {
        this(instrument, operator, reason, timeNs, undated, null);
    }

    /** A confirmation that is given at a known time. */
    public PriceConfirmation(String instrument, String operator, String reason, long timeNs) {
        this(instrument, operator, reason, timeNs, false);
    }

    public PriceConfirmation of(String name) {
        return new PriceConfirmation(name, operator, reason, timeNs, undated, trustedPrice);
    }

    public PriceConfirmation trusting(@Nullable Long price) {
        return new PriceConfirmation(instrument, operator, reason, timeNs, undated, price);
    }
}
