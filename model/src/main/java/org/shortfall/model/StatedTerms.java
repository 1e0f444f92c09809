package org.shortfall.model;

/**
 * What a report stated of an instrument that was not defined yet, as {@link org.shortfall.model.naming.Claims} words it.
 * The account is in doubt unless the definition turns out to agree.
 */
public record StatedTerms(ExecutionId id, String instrument, String terms) implements Input.ForAccount {
    public StatedTerms {
        Limits.name("instrument", instrument);
        Limits.name("terms", terms);
    }

    @Override
    public String account() {
        return id.account();
    }
}
