package org.shortfall.model;

import java.math.BigDecimal;

/**
 * An account's replicated value, in USD to the cent.
 *
 * @param incomplete something of the account's waits in suspense
 * @param overridden an operator's price stands in for a mark that the value uses
 */
public record Margin(BigDecimal equity, BigDecimal requirement, boolean incomplete, boolean overridden) {
    private static final BigDecimal NONE = BigDecimal.valueOf(0, 2);

    public BigDecimal excess() {
        return equity.subtract(requirement);
    }

    public boolean inShortfall() {
        return equity.compareTo(requirement) < 0;
    }

    public BigDecimal shortfall() {
        return inShortfall() ? requirement.subtract(equity) : NONE;
    }
}
