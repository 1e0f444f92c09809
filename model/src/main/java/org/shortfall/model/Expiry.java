package org.shortfall.model;

/**
 * Closes every position in an option or a future into cash. An instrument expires once.
 *
 * @param price the settlement price of one unit, as {@link Decimals}: for an option, what it is in the money by
 */
public record Expiry(String instrument, long price) implements Input.ForEveryShard {
    public Expiry {
        Limits.name("instrument", instrument);
        Limits.price("price", price);
    }
}
