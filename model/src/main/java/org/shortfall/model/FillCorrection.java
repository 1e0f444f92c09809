package org.shortfall.model;

/**
 * Gives a {@link Fill} a new quantity and price. Of two that don't name one another, the higher sequence stands.
 *
 * @param exactQuantity negative for a sale
 */
public record FillCorrection(
        String source,
        long sequence,
        Fill fill,
        @StoredAs("quantity") Quantity exactQuantity,
        long price,
        @Added(since = Version.V6) long madeNs)
        implements Amendment.OfFill {
    public FillCorrection {
        fill.requireOther(source, sequence);
        Limits.price("new_price", price);
    }

    /** A correction with no time. */
    public FillCorrection(String source, long sequence, Fill fill, Quantity exactQuantity, long price) {
        this(source, sequence, fill, exactQuantity, price, 0);
    }

    /** A correction to a whole quantity. */
    public FillCorrection(String source, long sequence, Fill fill, long quantity, long price) {
        this(source, sequence, fill, Quantity.of("new_quantity", quantity), price);
    }

    /** As a whole number. It throws {@link ArithmeticException} for a fraction: see {@link #exactQuantity}. */
    public long quantity() {
        return exactQuantity.wholeExact();
    }
}
