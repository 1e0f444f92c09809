package org.shortfall.model;

/**
 * What a report stated of an instrument that was not defined yet, as {@link org.shortfall.model.naming.Claims} words it.
 * The account is in doubt unless the definition turns out to agree.
 */
public record StatedTerms(ExecutionId id, String instrument, String terms) implements Input.ForAccount {
    /** The reason of a duplicate that raised no doubt, because its trade has been busted or moved. It speaks for no other trade. */
    public static final String WITHDRAWN = "its trade has been withdrawn";

    public StatedTerms {
        Limits.name("instrument", instrument);
        Limits.name("terms", terms);
    }

    @Override
    public String account() {
        return id.account();
    }
}
