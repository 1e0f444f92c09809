package org.shortfall.model;

import org.jspecify.annotations.Nullable;

/**
 * A holding brought in from elsewhere. It counts once for each account, book and instrument.
 *
 * @param price at which a future is carried, see {@link Decimals}: it adds only its gain since. Any other kind adds
 *     its whole value. An option must have none, and that of any other is only compared with its mark
 */
public record OpeningPosition(
        String account,
        String book,
        String instrument,
        @StoredAs("quantity") Quantity exactQuantity,
        @Added @Nullable Long price)
        implements Input.ForAccount {
    public OpeningPosition {
        Limits.name("account", account);
        Limits.optionalName("book", book);
        Limits.name("instrument", instrument);
        if (price != null) {
            Limits.price("price", price);
        }
    }

    /** A holding of anything but a future. */
    public OpeningPosition(String account, String book, String instrument, Quantity exactQuantity) {
        this(account, book, instrument, exactQuantity, null);
    }

    /** Why a position in this future is refused without a price. */
    public static String needsPrice(String future) {
        return future + " is a future, so its position needs the price at which it is carried";
    }

    /** Why a position in this option is refused with a price, which would otherwise be dropped. */
    public static String needsNoPrice(String option) {
        return option + " is an option, which adds its whole value: leave its price empty."
                + " If it is margined like a future, take quantity x multiplier x price out of the opening cash too";
    }

    /** A holding of a whole quantity. */
    public OpeningPosition(String account, String book, String instrument, long quantity) {
        this(account, book, instrument, Quantity.of(quantity));
    }

    /** As a whole number. It throws {@link ArithmeticException} for a fraction: see {@link #exactQuantity}. */
    public long quantity() {
        return exactQuantity.wholeExact();
    }
}
