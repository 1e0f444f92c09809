package org.shortfall.model;

/**
 * A cash dividend or coupon. Whoever is long at the ex time, by their trades' own times, receives it, and whoever is
 * short pays it. Dividends have a numbering of their own.
 *
 * @param amount for each unit, in the instrument's currency and its shares of the ex time, as {@link Decimals}. A
 *     negative one takes back a wrong dividend
 * @param exTimeNs trades dated at this time or later carry no dividend
 * @param special it is outside the issuer's usual policy, so a clearing house adjusts the options for it, however small
 */
public record Dividend(
        String source,
        long sequence,
        String instrument,
        long amount,
        long exTimeNs,
        @Added boolean special) implements Input.ForEveryShard {
    public Dividend {
        Limits.name("source", source);
        Limits.sequence(sequence);
        Limits.name("instrument", instrument);
        Limits.price("amount", amount);
        Limits.whole("ex_time", exTimeNs, 1, Long.MAX_VALUE - 1);
    }

    /** A regular one. */
    public Dividend(String source, long sequence, String instrument, long amount, long exTimeNs) {
        this(source, sequence, instrument, amount, exTimeNs, false);
    }

    public Dividend asSpecial() {
        return new Dividend(source, sequence, instrument, amount, exTimeNs, true);
    }

    public NumberedId id() {
        return new NumberedId(source, sequence);
    }
}
