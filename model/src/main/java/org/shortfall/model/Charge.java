package org.shortfall.model;

import java.math.BigDecimal;

/**
 * What a trade costs besides its price.
 *
 * @param kind tells it from the trade's other charges, which another report may state
 * @param currency empty for that of the trade's instrument
 * @param amount negative for a rebate, or for the interest that a seller receives
 */
public record Charge(String kind, String currency, BigDecimal amount) {
    public Charge {
        Limits.name("a charge's kind", kind);
        Limits.optionalName("a charge's currency", currency);
        amount = Limits.amount(kind, amount);
    }
}
