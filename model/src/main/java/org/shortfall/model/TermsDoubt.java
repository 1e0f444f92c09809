package org.shortfall.model;

/**
 * Tells every shard that the deciding one doubts an instrument's terms, as an old file may have brought them back, or that it
 * no longer does. Only that shard sees rows as they were written.
 *
 * @param detail which term, or empty if the doubt has ended
 * @param bearsOnClass whether a doubted term also decides what other members of its class are charged
 */
public record TermsDoubt(String instrument, String detail, boolean bearsOnClass) implements Input.ForEveryShard {
    public TermsDoubt {
        Limits.name("instrument", instrument);
        detail = Reason.storable(detail);
    }
}
