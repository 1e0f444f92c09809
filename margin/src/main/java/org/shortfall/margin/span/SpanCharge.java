package org.shortfall.margin.span;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One account's charge for one combined commodity. Net option value is left out, because equity includes it.
 *
 * @param worstScenario counts from 0
 * @param paidOptions the contracts held, by instrument, if they are all long options, and otherwise none
 * @param limit what those are worth, once they have been {@linkplain #limitedBy valued}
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
        Map<Integer, BigDecimal> paidOptions,
        @Nullable BigDecimal limit) {

    /** Rounded to the nearest cent of its currency, unless the limit applies. */
    public BigDecimal charge() {
        BigDecimal byFile = scanRisk.add(intraCharge)
                .add(deliveryCharge)
                .subtract(interCredit)
                .max(shortOptionMinimum)
                .setScale(2, RoundingMode.HALF_UP);
        return limit == null ? byFile : byFile.min(limit);
    }

    /** Long options can lose no more than they count for in equity, whatever their arrays say. The function values one contract. */
    public SpanCharge limitedBy(IntFunction<BigDecimal> valueOf) {
        return paidOptions.entrySet().stream()
                .map(held -> held.getValue().multiply(valueOf.apply(held.getKey())))
                .reduce(BigDecimal::add)
                .map(value -> with(interCredit, value))
                .orElse(this);
    }

    /** The part that a house multiplier leaves alone. */
    public BigDecimal exempt() {
        return paidOptions.isEmpty() ? BigDecimal.ZERO : charge();
    }

    public boolean covers(SpanContract contract) {
        return contract.house().equals(house) && contract.commodity().code().equals(commodity);
    }

    SpanCharge withCredit(BigDecimal credit) {
        return with(credit, limit);
    }

    private SpanCharge with(BigDecimal credit, @Nullable BigDecimal newLimit) {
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
                paidOptions,
                newLimit);
    }
}
