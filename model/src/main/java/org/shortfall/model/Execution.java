package org.shortfall.model;

/**
 * A fill with a text identity, as a FIX drop copy gives it.
 *
 * @param book empty for the account's main book
 * @param size positive, since the identity has the side
 * @param timeNs no part of the content that a repeat must match
 */
public record Execution(ExecutionId id, String book, String instrument, long size, long price, long timeNs)
        implements Trade {
    public Execution {
        Limits.optionalName("book", book);
        Limits.name("instrument", instrument);
        Limits.whole("quantity", size, 0, Limits.MAX_QUANTITY);
        Limits.price("price", price);
    }

    @Override
    public String account() {
        return id.account();
    }

    @Override
    public long quantity() {
        return id.side().signed(size);
    }

    @Override
    public Execution corrected(String newInstrument, long newQuantity, long newPrice) {
        return new Execution(id, book, newInstrument, id.side().signed(newQuantity), newPrice, timeNs);
    }
}
