package org.shortfall.model;

import java.math.BigDecimal;

/**
 * Why an account's margin moved between two tags. The four causes add up to the whole change, to the cent. They are
 * taken in this order, each on top of those before it.
 *
 * @param prices the later marks, on what was held at the start, after any split or expiry of it
 * @param terms the later rates, scenarios and method
 * @param cash deposits, withdrawals and opening cash
 * @param trades fills and opening positions, with all that they gained or lost up to the later tag
 */
public record Movement(
        String account,
        Tag from,
        Tag to,
        Margin before,
        Margin after,
        Change prices,
        Change terms,
        Change cash,
        Change trades) {
    /** In USD to the cent. */
    public record Change(BigDecimal equity, BigDecimal requirement) {
        public static Change between(Margin before, Margin after) {
            return new Change(
                    after.equity().subtract(before.equity()),
                    after.requirement().subtract(before.requirement()));
        }
    }
}
