package org.shortfall.model;

/** A holding brought in from elsewhere. It leaves cash alone, and counts once for each account, book and instrument. */
public record OpeningPosition(String account, String book, String instrument, long quantity)
        implements Input.ForAccount {
    public OpeningPosition {
        Limits.name("account", account);
        Limits.optionalName("book", book);
        Limits.name("instrument", instrument);
        Limits.quantity("quantity", quantity);
    }
}
