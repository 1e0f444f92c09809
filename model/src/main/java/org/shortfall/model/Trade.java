package org.shortfall.model;

/** A fill, with either kind of identity. */
public sealed interface Trade extends Report permits Fill, Execution {
    String book();

    String instrument();

    /** Negative for a sale. */
    long quantity();

    long price();

    long timeNs();

    /** The same trade, at the same time, with other figures. */
    Trade corrected(String newInstrument, long newQuantity, long newPrice);
}
