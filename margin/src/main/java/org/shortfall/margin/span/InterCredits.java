package org.shortfall.margin.span;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.shortfall.model.Reason;
import org.shortfall.model.span.SpanSpread;
import org.shortfall.model.span.SpanSpread.Leg;

/** Forms one account's spreads between the commodities of one clearing house, in order of priority. */
final class InterCredits {
    private final Map<String, CommodityPositions> held;
    private final Consumer<Reason> unimplemented;
    private final Map<String, BigDecimal> deltas = new HashMap<>();
    private final Map<String, BigDecimal> credits = new HashMap<>();

    /** {@code unimplemented} hears of each spread that may apply and is left out. */
    InterCredits(ClearingHouse house, Map<String, CommodityPositions> held, Consumer<Reason> unimplemented) {
        this.held = held;
        this.unimplemented = unimplemented;
        house.spreadsAmong(held.keySet()).forEach(this::form);
    }

    BigDecimal of(String commodity) {
        return credits.getOrDefault(commodity, ZERO);
    }

    private void form(SpanSpread spread) {
        List<Leg> legsHeld = new ArrayList<>();
        boolean coversAllPeriods = true;
        for (Leg leg : spread.legs()) {
            CommodityPositions positions = held.get(leg.commodity());
            int periods = positions == null ? 0 : positions.periodsIn(leg);
            if (positions != null && periods > 0) {
                legsHeld.add(leg);
                coversAllPeriods &= periods == positions.periods.size();
            }
        }
        if (!spread.method().equals(SpanSpread.WEIGHTED_CREDIT)) {
            if (legsHeld.size() > 1) {
                leaveOut(legsHeld, "spread method " + spread.method());
            }
        } else if (legsHeld.size() == spread.legs().size()) {
            if (spread.rate().compareTo(BigDecimal.ONE) > 0) {
                leaveOut(legsHeld, "a credit rate above 1");
            } else if (!coversAllPeriods) {
                leaveOut(legsHeld, "a credit for only some of the periods held");
            } else if (hasSuitableDeltas(spread)) {
                credit(spread);
            }
        }
    }

    private boolean hasSuitableDeltas(SpanSpread spread) {
        int directions = 0;
        for (Leg leg : spread.legs()) {
            directions += deltaOf(leg).signum() * (leg.onSideA() ? 1 : -1);
        }
        return Math.abs(directions) == spread.legs().size();
    }

    private void credit(SpanSpread spread) {
        BigDecimal count = spread.legs().stream()
                .map(leg -> CommodityRisk.quotient(deltaOf(leg).abs(), leg.deltaPerSpread()))
                .min(Comparator.naturalOrder())
                .orElse(ZERO);
        for (Leg leg : spread.legs()) {
            BigDecimal delta = deltaOf(leg);
            BigDecimal used = count.multiply(leg.deltaPerSpread()).min(delta.abs());
            credits.merge(
                    leg.commodity(),
                    used.multiply(positionsOf(leg).risk().weightedPriceRisk).multiply(spread.rate()),
                    BigDecimal::add);
            deltas.put(leg.commodity(), delta.signum() > 0 ? delta.subtract(used) : delta.add(used));
        }
    }

    private CommodityPositions positionsOf(Leg leg) {
        return Objects.requireNonNull(held.get(leg.commodity()));
    }

    private BigDecimal deltaOf(Leg leg) {
        return deltas.getOrDefault(leg.commodity(), positionsOf(leg).risk().unspreadDelta);
    }

    private void leaveOut(List<Leg> legs, String method) {
        String commodities = legs.stream().map(Leg::commodity).distinct().collect(Collectors.joining(" and "));
        unimplemented.accept(Reason.of(Reason.Cause.SPAN_METHOD).withDetail(method + ", between " + commodities));
    }
}
