package org.shortfall.fix.reports;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;

/** An order's recent fills. It pairs each leg of a summary with the report of its own that has the same figures. */
final class SpreadOrder {
    private final Map<ExecutionId, Execution> reported = new LinkedHashMap<>();
    private final Map<ExecutionId, Execution> summarised = new LinkedHashMap<>();
    private final Map<ExecutionId, ExecutionId> twins = new HashMap<>();
    boolean hasSummary;
    boolean hasMarkedLeg;

    /** How many orders the session had turned to when it last turned to this one. */
    long turn;

    /** Adds a leg, and returns the same leg in the other form if that has come. A repeat gets the same answer. */
    Optional<ExecutionId> pair(Execution leg, boolean isInSummary) {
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
        return (isInSummary ? hasMarkedLeg && !hasSummary : reported.isEmpty())
                && (isInSummary ? reported : summarised).values().stream().anyMatch(other -> areAlike(leg, other));
    }

    /** Whether it has come only in summaries, one of which has a leg with this fill's figures and time. */
    boolean summarises(Execution fill) {
        return reported.isEmpty()
                && summarised.values().stream()
                        .anyMatch(leg -> isSameTime(leg.timeNs(), fill.timeNs()) && areAlike(leg, fill));
    }

    static boolean isSameTime(long oneNs, long otherNs) {
        return Math.abs(oneNs - otherNs) < TimeUnit.SECONDS.toNanos(1);
    }

    private static boolean areAlike(Execution one, Execution other) {
        return one.account().equals(other.account())
                && one.instrument().equals(other.instrument())
                && one.exactQuantity().equals(other.exactQuantity())
                && one.price() == other.price();
    }

    Optional<Execution> anyReported() {
        return reported.values().stream().findAny();
    }

    /** Whether some legs have come by themselves, and one of this summary's has not. */
    boolean awaitsLegOf(String summary) {
        return !reported.isEmpty()
                && summarised.keySet().stream()
                        .anyMatch(leg -> leg.execId().startsWith(summary + "/") && !twins.containsKey(leg));
    }

    int size() {
        return 1 + reported.size() + summarised.size();
    }
}
