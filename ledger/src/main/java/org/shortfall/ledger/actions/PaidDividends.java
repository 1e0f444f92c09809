package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;
import org.shortfall.model.Multiplier;

/**
 * Dividends of one instrument, and what they are worth to a holding. Accounts always hold exactly this for their trades
 * from before each ex time, so the order of arrival does not matter.
 *
 * @param keptNs how long after its ex time an account must remember what a dividend has paid it
 */
public record PaidDividends(
        DividendTotals totals,
        Multiplier multiplier,
        @Nullable SplitHistory splits,
        long keptNs) {
    /** What a lot receives if it is held from this time on. Its quantity is in the shares of that time. */
    public BigDecimal onLot(BigDecimal quantity, long sinceNs) {
        List<BigDecimal> byEra = new ArrayList<>(List.of(quantity));
        if (splits != null) {
            splits.conversions().stream()
                    .skip(splits.eraAt(sinceNs))
                    .forEach(conversion -> byEra.add(conversion.quantity(byEra.getLast())));
        }
        return onTrade(byEra, sinceNs);
    }

    /**
     * What a trade receives: the dividends that went ex after it.
     *
     * @param byEra what it adds to its lot in its own era, and in each one since. A split pays fractions in cash, so that
     *     depends on the rest of the lot
     */
    public BigDecimal onTrade(List<BigDecimal> byEra, long timeNs) {
        List<Conversion> later = splits == null ? List.of() : splits.since(splits.eraAt(timeNs));
        BigDecimal owed = BigDecimal.ZERO;
        BigDecimal before = totals.upTo(timeNs);
        for (int era = 0; era <= later.size(); era++) {
            long untilNs = era < later.size() ? later.get(era).effectiveNs() - 1 : Long.MAX_VALUE;
            BigDecimal byEnd = totals.upTo(untilNs);
            if (byEnd.compareTo(before) != 0) {
                owed = owed.add(byEra.get(era).multiply(multiplierAt(untilNs)).multiply(byEnd.subtract(before)));
            }
            before = byEnd;
        }
        return owed;
    }

    /** A coupon is paid on a bond's factor at its ex time. */
    private BigDecimal multiplierAt(long timeNs) {
        List<Conversion> later = splits == null ? List.of() : splits.since(splits.eraAt(timeNs));
        boolean hasNewFactor = !later.isEmpty() && later.getFirst().isOfFactor();
        return (hasNewFactor ? later.getFirst().before().exactMultiplier() : multiplier).toBigDecimal();
    }

    /** What a dividend pays on a quantity that is in the shares of another time. */
    public BigDecimal worth(Dividend dividend, BigDecimal quantity, long sharesOfNs) {
        BigDecimal amount =
                quantity.multiply(multiplierAt(dividend.exTimeNs())).multiply(Decimals.toBigDecimal(dividend.amount()));
        if (splits == null) {
            return amount;
        }
        int from = splits.eraAt(sharesOfNs);
        int to = splits.eraAt(dividend.exTimeNs());
        BigDecimal times = BigDecimal.ONE;
        BigDecimal over = BigDecimal.ONE;
        for (Conversion between : splits.conversions().subList(Math.min(from, to), Math.max(from, to))) {
            times = times.multiply(BigDecimal.valueOf(between.ratio().newShares()));
            over = over.multiply(BigDecimal.valueOf(between.ratio().oldShares()));
        }
        return from == to
                ? amount
                : amount.multiply(from < to ? times : over)
                        .divide(from < to ? over : times, Decimals.PLACES, RoundingMode.HALF_EVEN);
    }
}
