package org.shortfall.model;

/**
 * What a report stated of an instrument that was not defined yet, as {@link org.shortfall.model.naming.Claims} words it.
 * The account is in doubt unless the definition turns out to agree.
 *
 * @param forOneTrade the claim may be dropped if its own trade has been withdrawn. Otherwise it also stands for other rows of a file
 */
public record StatedTerms(
        ExecutionId id,
        String instrument,
        String terms,
        @Added(since = Version.V6, dispensable = true) boolean forOneTrade)
        implements Input.ForAccount {
    /** The reason of a duplicate that raised no doubt, because its trade has been busted or moved. It speaks for no other trade. */
    public static final String WITHDRAWN = "its trade has been withdrawn";

    public StatedTerms {
        Limits.name("instrument", instrument);
        Limits.name("terms", terms);
    }

    public StatedTerms(ExecutionId id, String instrument, String terms) {
        this(id, instrument, terms, false);
    }

    @Override
    public String account() {
        return id.account();
    }
}
