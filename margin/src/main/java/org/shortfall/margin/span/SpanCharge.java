package org.shortfall.margin.span;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * One account's charge for one combined commodity. Net option value is left out, because equity includes it.
 *
 * @param worstScenario counts from 0
 * @param isPaidFor whether the account holds only long options in it
 */
public record SpanCharge(
        ClearingHouse house,
        String commodity,
        int currency,
        int worstScenario,
        BigDecimal scanRisk,
        BigDecimal intraCharge,
        BigDecimal deliveryCharge,
        BigDecimal interCredit,
        BigDecimal shortOptionMinimum,
        boolean isPaidFor) {

    /** Rounded to the nearest cent of its currency. */
    public BigDecimal charge() {
        return scanRisk.add(intraCharge)
                .add(deliveryCharge)
                .subtract(interCredit)
                .max(shortOptionMinimum)
                .setScale(2, RoundingMode.HALF_UP);
    }

    /** The part that a house multiplier leaves alone. */
    public BigDecimal exempt() {
        return isPaidFor ? charge() : BigDecimal.ZERO;
    }

    public boolean covers(SpanContract contract) {
        return contract.house().equals(house) && contract.commodity().code().equals(commodity);
    }

    SpanCharge withCredit(BigDecimal credit) {
        return new SpanCharge(
                house,
                commodity,
                currency,
                worstScenario,
                scanRisk,
                intraCharge,
                deliveryCharge,
                credit,
                shortOptionMinimum,
                isPaidFor);
    }
}
