package org.shortfall.margin.span;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.shortfall.model.span.SpanCommodity.DeliveryRate;
import org.shortfall.model.span.SpanCommodity.Tier;
import org.shortfall.model.span.SpanSpread;
import org.shortfall.model.span.SpanSpread.Leg;

/** What one combined commodity is charged before credits between commodities, and what it can offer to those. */
final class CommodityRisk {
    private static final int PLACES = 12;

    final SpanCharge charge;

    /** The net delta that no spread within the commodity has used. */
    final BigDecimal unspreadDelta;

    /** The scan risk without the parts that are due to volatility and to time, for each unit of net delta. */
    final BigDecimal weightedPriceRisk;

    private final CommodityPositions held;
    private final SortedMap<String, BigDecimal> unspread = new TreeMap<>();

    CommodityRisk(CommodityPositions held) {
        this.held = held;
        held.periods.forEach((name, period) -> unspread.put(name, period.delta));
        List<BigDecimal> losses = Arrays.asList(held.losses);
        int worst = losses.indexOf(Collections.max(losses));
        weightedPriceRisk =
                weightedPriceRisk(worst, sum(unspread.values().stream()).abs());
        BigDecimal intraCharge = formIntraSpreads();
        unspreadDelta = sum(unspread.values().stream());
        charge = new SpanCharge(
                held.house,
                held.commodity.code(),
                held.currency,
                worst,
                losses.get(worst).max(ZERO),
                intraCharge,
                deliveryCharge(),
                ZERO,
                shortOptionMinimum(),
                held.unpaid == 0 ? Map.copyOf(held.quantities) : Map.of(),
                null);
    }

    private BigDecimal weightedPriceRisk(int worst, BigDecimal netDelta) {
        BigDecimal twicePriceRisk = held.losses[worst]
                .add(held.losses[held.house.header().pairedScenarios().get(worst)])
                .subtract(held.losses[0])
                .subtract(held.losses[1]);
        return netDelta.signum() == 0 ? ZERO : quotient(twicePriceRisk.max(ZERO), netDelta.multiply(BigDecimal.TWO));
    }

    /** Forms the spreads between periods, and returns their charge. */
    private BigDecimal formIntraSpreads() {
        BigDecimal total = ZERO;
        for (SpanSpread spread : held.commodity.intraSpreads()) {
            if (unspread.values().stream().filter(delta -> delta.signum() != 0).count() < 2) {
                break;
            }
            total = total.add(form(spread, 1).add(form(spread, -1)).multiply(spread.rate()));
        }
        return total;
    }

    /** Returns how many spreads it formed. Each leg uses its nearest period's delta first. */
    private BigDecimal form(SpanSpread spread, int signOfA) {
        BigDecimal count = null;
        for (Leg leg : spread.legs()) {
            BigDecimal available =
                    sum(periodsOf(leg, signOfA).map(Map.Entry::getValue)).abs();
            if (available.signum() == 0) {
                return ZERO;
            }
            BigDecimal possible = quotient(available, leg.deltaPerSpread());
            count = count == null ? possible : count.min(possible);
        }
        if (count == null) {
            return ZERO;
        }
        for (Leg leg : spread.legs()) {
            BigDecimal left = count.multiply(leg.deltaPerSpread());
            for (Map.Entry<String, BigDecimal> period : periodsOf(leg, signOfA).toList()) {
                BigDecimal used = left.min(period.getValue().abs());
                period.setValue(period.getValue().subtract(period.getValue().signum() > 0 ? used : used.negate()));
                left = left.subtract(used);
            }
        }
        return count;
    }

    private Stream<Map.Entry<String, BigDecimal>> periodsOf(Leg leg, int signOfA) {
        return unspread.entrySet().stream()
                .filter(period -> period.getValue().signum() == (leg.onSideA() ? signOfA : -signOfA)
                        && leg.covers(held.commodity.intraTiers(), period.getKey()));
    }

    private BigDecimal deliveryCharge() {
        BigDecimal total = ZERO;
        for (DeliveryRate rate : held.commodity.deliveryRates()) {
            for (var period : held.periods.entrySet()) {
                if (period.getKey().startsWith(rate.period())) {
                    BigDecimal outright =
                            unspread.getOrDefault(period.getKey(), ZERO).abs();
                    BigDecimal inSpreads = period.getValue().delta.abs().subtract(outright);
                    total = total.add(outright.multiply(rate.outright())).add(inSpreads.multiply(rate.inSpreads()));
                }
            }
        }
        return total;
    }

    private BigDecimal shortOptionMinimum() {
        BigDecimal total = ZERO;
        for (Tier tier : held.commodity.shortOptionTiers()) {
            BigDecimal calls = ZERO;
            BigDecimal puts = ZERO;
            for (var period : held.periods.entrySet()) {
                if (tier.covers(period.getKey())) {
                    calls = calls.add(period.getValue().shortCalls);
                    puts = puts.add(period.getValue().shortPuts);
                }
            }
            total = total.add(
                    tier.rate().multiply(held.commodity.countsCallsAndPuts() ? calls.add(puts) : calls.max(puts)));
        }
        return total;
    }

    private static BigDecimal sum(Stream<BigDecimal> amounts) {
        return amounts.reduce(ZERO, BigDecimal::add);
    }

    /** Rounding down keeps a spread from using more delta than a leg has. */
    static BigDecimal quotient(BigDecimal dividend, BigDecimal divisor) {
        return divisor.compareTo(BigDecimal.ONE) == 0 ? dividend : dividend.divide(divisor, PLACES, RoundingMode.DOWN);
    }
}
