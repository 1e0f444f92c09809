package org.shortfall.model;

/** A fill, with either kind of identity. */
public sealed interface Trade extends Report permits Fill, Execution {
    String book();

    String instrument();

    /** Negative for a sale. */
    Quantity exactQuantity();

    /** As a whole number. It throws {@link ArithmeticException} for a fraction: see {@link #exactQuantity}. */
    default long quantity() {
        return exactQuantity().wholeExact();
    }

    long price();

    long timeNs();

    /** The same trade, at the same time, with other figures. */
    Trade corrected(String newInstrument, Quantity newQuantity, long newPrice);
}
