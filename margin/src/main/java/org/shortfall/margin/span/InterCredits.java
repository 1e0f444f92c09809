package org.shortfall.margin.span;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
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
        List<Leg> legs = spread.legs().stream()
                .filter(leg ->
                        held.containsKey(leg.commodity()) && positionsOf(leg).periodsIn(leg) > 0)
                .toList();
        if (!spread.method().equals(SpanSpread.WEIGHTED_CREDIT)) {
            if (legs.size() > 1) {
                leaveOut(legs, "spread method " + spread.method());
            }
        } else if (legs.size() == spread.legs().size()) {
            if (spread.rate().compareTo(BigDecimal.ONE) > 0) {
                leaveOut(legs, "a credit rate above 1");
            } else if (legs.stream()
                    .anyMatch(leg -> positionsOf(leg).periodsIn(leg)
                            < positionsOf(leg).periods.size())) {
                leaveOut(legs, "a credit for only some of the periods held");
            } else {
                credit(spread);
            }
        }
    }

    private void credit(SpanSpread spread) {
        if (spread.legs().stream()
                        .map(leg -> deltaOf(leg).signum() * (leg.onSideA() ? 1 : -1))
                        .distinct()
                        .count()
                > 1) {
            return;
        }
        BigDecimal count = spread.legs().stream()
                .map(leg -> deltaOf(leg).abs().divide(leg.deltaPerSpread(), CommodityRisk.PRECISION))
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
