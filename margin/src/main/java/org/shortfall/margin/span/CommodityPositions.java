package org.shortfall.margin.span;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Kind;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanSeries;
import org.shortfall.model.span.SpanSpread;

/** The sums of one account's positions in one combined commodity. A change of one position costs the same however many there are. */
final class CommodityPositions {
    final ClearingHouse house;
    final SpanCommodity commodity;
    final int currency;
    final BigDecimal[] losses = new BigDecimal[SpanSeries.SCENARIOS];
    final SortedMap<String, Period> periods = new TreeMap<>();
    final Map<Integer, BigDecimal> quantities = new HashMap<>();

    /** How many of the positions are futures or short options. */
    int unpaid;

    private @Nullable CommodityRisk risk;

    /** The short options are counted after delta scaling. */
    static final class Period {
        int positions;
        BigDecimal delta = ZERO;
        BigDecimal shortCalls = ZERO;
        BigDecimal shortPuts = ZERO;
    }

    CommodityPositions(SpanContract any, int currency) {
        house = any.house();
        commodity = any.commodity();
        this.currency = currency;
        Arrays.fill(losses, ZERO);
    }

    /** Adds a whole net position if the sign is 1, and removes it if that is -1. */
    void count(int instrument, SpanContract contract, BigDecimal quantity, int sign) {
        quantities.compute(instrument, (_, _) -> sign > 0 ? quantity : null);
        BigDecimal signed = sign > 0 ? quantity : quantity.negate();
        Arrays.setAll(losses, scenario -> losses[scenario].add(signed.multiply(contract.loss(scenario))));
        BigDecimal scaled = signed.multiply(contract.deltaScale());
        Period period = periods.computeIfAbsent(contract.period(), _ -> new Period());
        period.positions += sign;
        period.delta = period.delta.add(scaled.multiply(contract.delta()));
        if (quantity.signum() < 0 && contract.kind() == Kind.CALL) {
            period.shortCalls = period.shortCalls.subtract(scaled);
        } else if (quantity.signum() < 0 && contract.kind() == Kind.PUT) {
            period.shortPuts = period.shortPuts.subtract(scaled);
        }
        if (period.positions == 0) {
            periods.remove(contract.period());
        }
        unpaid += contract.kind().isOption() && quantity.signum() > 0 ? 0 : sign;
        risk = null;
    }

    CommodityRisk risk() {
        if (risk == null) {
            risk = new CommodityRisk(this);
        }
        return risk;
    }

    /** How many of the periods held are within this leg of a spread between commodities. */
    int periodsIn(SpanSpread.Leg leg) {
        return leg.period() == null && leg.tier() == 0
                ? periods.size()
                : (int) periods.keySet().stream()
                        .filter(period -> leg.covers(commodity.interTiers(), period))
                        .count();
    }
}
