package org.shortfall.model;

/**
 * The currency that a report stated for an instrument that was not defined yet. The account is in doubt unless the
 * instrument turns out to be priced in it.
 */
public record StatedCurrency(ExecutionId id, String instrument, String currency) implements Input.ForAccount {
    public StatedCurrency {
        Limits.name("instrument", instrument);
        Limits.name("currency", currency);
    }

    @Override
    public String account() {
        return id.account();
    }
}
