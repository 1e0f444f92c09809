package org.shortfall.model;

/**
 * A fill with a text identity, as a FIX drop copy gives it.
 *
 * @param book empty for the account's main book
 * @param exactSize positive, since the identity has the side
 * @param timeNs no part of the content that a repeat must match
 * @param dateInferred the report stated no trade date, so the identity has the calendar date of its time. Only that time then decides
 *     whether the trade is before a cut-off or a corporate action
 */
public record Execution(
        ExecutionId id,
        String book,
        String instrument,
        @StoredAs("size") Quantity exactSize,
        long price,
        long timeNs,
        @Added(since = Version.V8, dispensable = true) boolean dateInferred)
        implements Trade {
    public Execution {
        Limits.optionalName("book", book);
        Limits.name("instrument", instrument);
        exactSize.requireUnsigned();
        Limits.price("price", price);
    }

    /** An execution that states its trade date. */
    public Execution(ExecutionId id, String book, String instrument, Quantity exactSize, long price, long timeNs) {
        this(id, book, instrument, exactSize, price, timeNs, false);
    }

    /** The same, of a whole size. */
    public Execution(ExecutionId id, String book, String instrument, long size, long price, long timeNs) {
        this(id, book, instrument, Quantity.of(size), price, timeNs);
    }

    /** As a whole number. It throws {@link ArithmeticException} for a fraction: see {@link #exactSize}. */
    public long size() {
        return exactSize.wholeExact();
    }

    @Override
    public String account() {
        return id.account();
    }

    @Override
    public Quantity exactQuantity() {
        return id.side().signed(exactSize);
    }

    @Override
    public Execution corrected(String newInstrument, Quantity newQuantity, long newPrice) {
        return new Execution(id, book, newInstrument, id.side().signed(newQuantity), newPrice, timeNs, dateInferred);
    }

    public Execution withDateInferred(boolean isInferred) {
        return new Execution(id, book, instrument, exactSize, price, timeNs, isInferred);
    }
}
