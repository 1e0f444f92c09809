package org.shortfall.model;

/**
 * A trade that has happened. Its identity is its source and sequence.
 *
 * @param book empty for the account's main book
 * @param exactQuantity negative for a sale
 * @param price see {@link Decimals}
 * @param timeNs see {@link Times}; no part of the content that a repeat must match
 */
public record Fill(
        String source,
        long sequence,
        String account,
        String book,
        String instrument,
        @StoredAs("quantity") Quantity exactQuantity,
        long price,
        long timeNs)
        implements Trade {
    public Fill {
        Limits.name("source", source);
        Limits.sequence(sequence);
        Limits.name("account", account);
        Limits.optionalName("book", book);
        Limits.name("instrument", instrument);
        Limits.price("price", price);
    }

    /** A fill of a whole quantity. */
    public Fill(
            String source,
            long sequence,
            String account,
            String book,
            String instrument,
            long quantity,
            long price,
            long timeNs) {
        this(source, sequence, account, book, instrument, Quantity.of(quantity), price, timeNs);
    }

    @Override
    public NumberedId id() {
        return new NumberedId(source, sequence);
    }

    @Override
    public Fill corrected(String newInstrument, Quantity newQuantity, long newPrice) {
        return new Fill(source, sequence, account, book, newInstrument, newQuantity, newPrice, timeNs);
    }

    /** Checks the identity of an amendment of this fill. */
    void requireOther(String otherSource, long otherSequence) {
        if (id().equals(new NumberedId(Limits.name("source", otherSource), Limits.sequence(otherSequence)))) {
            throw new InvalidInputException("a bust or correction of " + id() + " needs a number of its own");
        }
    }
}
