package org.shortfall.ledger.actions;

import java.math.BigDecimal;

/**
 * The cash that a split owes for a quantity held before it. Accounts always hold exactly this, so when a late fill or
 * tick changes the quantity or the price, they get the difference, and the order of arrival does not matter.
 *
 * @param price the last price of the old shares
 * @param coversRounding the mark is still that price, converted and cut to 8 decimals. Cash makes up for the cut until
 *     a tick in the new shares replaces the mark
 */
public record Payout(Conversion conversion, long price, boolean coversRounding) {

    /** Whether it is zero for every quantity. */
    boolean isNothing() {
        return !coversRounding && conversion.owesNoCash();
    }

    BigDecimal on(BigDecimal held) {
        if (held.signum() == 0 || isNothing()) {
            return BigDecimal.ZERO;
        }
        return coversRounding ? conversion.valueLost(held, price) : conversion.cashOwed(held, price);
    }
}
