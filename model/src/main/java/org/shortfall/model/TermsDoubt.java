package org.shortfall.model;

/**
 * Tells every shard that the deciding one doubts an instrument's terms, as an old file may have brought them back, or that it
 * no longer does. Only that shard sees rows as they were written.
 *
 * @param detail which term, or empty if the doubt has ended
 */
public record TermsDoubt(String instrument, String detail) implements Input.ForEveryShard {
    public TermsDoubt {
        Limits.name("instrument", instrument);
        detail = Reason.storable(detail);
    }
}
