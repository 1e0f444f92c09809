package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;

/** An order's recent fills. It pairs each leg of a summary with the report of its own that has the same figures. */
final class SpreadOrder {
    /** Most orders are no spreads, so their fills are only listed, and the maps are made when a leg is to be paired. */
    private final List<Execution> plain = new ArrayList<>(1);

    private Map<ExecutionId, Execution> reported = Map.of();
    private Map<ExecutionId, Execution> summarised = Map.of();
    private Map<ExecutionId, ExecutionId> twins = Map.of();
    boolean hasSummary;
    boolean hasMarkedLeg;

    /** Adds a fill of an order that has no summary. */
    void add(Execution fill) {
        plain.add(fill);
    }

    /** Whether it is known to be a spread, given that this is one of its fills. */
    boolean isSpreadWith(Execution fill) {
        return hasSummary
                || anyReported()
                        .filter(first -> !first.instrument().equals(fill.instrument()))
                        .isPresent();
    }

    private void openMaps() {
        if (reported.isEmpty() && summarised.isEmpty()) {
            reported = new LinkedHashMap<>();
            summarised = new LinkedHashMap<>();
            twins = new HashMap<>();
        }
        plain.forEach(fill -> reported.putIfAbsent(fill.id(), fill));
        plain.clear();
    }

    /** Adds a leg, and returns the same leg in the other form if that has come. A repeat gets the same answer. */
    Optional<ExecutionId> pair(Execution leg, boolean isInSummary) {
        openMaps();
        (isInSummary ? summarised : reported).putIfAbsent(leg.id(), leg);
        for (Execution other : (isInSummary ? reported : summarised).values()) {
            if (!twins.containsKey(leg.id()) && !twins.containsKey(other.id()) && areAlike(leg, other)) {
                twins.put(leg.id(), other.id());
                twins.put(other.id(), leg.id());
            }
        }
        return Optional.ofNullable(twins.get(leg.id()));
    }

    /** Whether it has come only in the form that this leg is not in, and with a leg of the same figures. */
    boolean lacks(Execution leg, boolean isInSummary) {
        return (isInSummary ? hasMarkedLeg && !hasSummary : anyReported().isEmpty())
                && (isInSummary
                                ? Stream.concat(reported.values().stream(), plain.stream())
                                : summarised.values().stream())
                        .anyMatch(other -> areAlike(leg, other));
    }

    private static boolean areAlike(Execution one, Execution other) {
        return one.account().equals(other.account())
                && one.instrument().equals(other.instrument())
                && one.exactQuantity().equals(other.exactQuantity())
                && one.price() == other.price();
    }

    Optional<Execution> anyReported() {
        if (reported.isEmpty()) {
            return plain.isEmpty() ? Optional.empty() : Optional.of(plain.getFirst());
        }
        return Optional.of(reported.values().iterator().next());
    }

    /** Whether some legs have come by themselves, and one of this summary's has not. */
    boolean awaitsLegOf(String summary) {
        return anyReported().isPresent()
                && summarised.keySet().stream()
                        .anyMatch(leg -> leg.execId().startsWith(summary + "/") && !twins.containsKey(leg));
    }

    int size() {
        return 1 + plain.size() + reported.size() + summarised.size();
    }
}
