package org.shortfall.model;

/**
 * An operator's word that an instrument's suspect mark is right, after which it is trusted.
 *
 * @param timeNs when it was given. A mark that jumped after that stays suspect, however late this arrives
 * @param undated its row gave no time, so this is when it was sent, and the same row may have been sent before
 */
public record PriceConfirmation(
        String instrument,
        String operator,
        String reason,
        long timeNs,
        @Added boolean undated) implements Input.ForEveryShard {
    public PriceConfirmation {
        Limits.name("instrument", instrument);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
    }

    /** A confirmation that is given at a known time. */
    public PriceConfirmation(String instrument, String operator, String reason, long timeNs) {
        this(instrument, operator, reason, timeNs, false);
    }
}
