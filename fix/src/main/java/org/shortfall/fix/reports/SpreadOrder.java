package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.shortfall.model.Charge;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;

/** An order's recent fills. It pairs each leg of a summary with the report of its own that has the same figures. */
final class SpreadOrder {
    private final Map<ExecutionId, Execution> reported = new LinkedHashMap<>();
    private final Map<ExecutionId, Execution> summarised = new LinkedHashMap<>();
    private final Map<ExecutionId, ExecutionId> twins = new HashMap<>();
    /** The summaries whose charges wait for a leg, by the second of their time. */
    private final Map<Long, Map<ExecutionId, Unpriced>> unpriced = new HashMap<>();

    /** By second, the reports of the leg that came first. Each fill of the spread has one. */
    private final Map<Long, List<Execution>> firstLegs = new HashMap<>();

    private final Map<ExecutionId, Unpriced> borne = new HashMap<>();

    boolean hasSummary;
    boolean hasMarkedLeg;

    /** How many orders the session had turned to when it last turned to this one. */
    long turn;

    /** A summary that states charges, and gives no leg a price. */
    record Unpriced(Notice.Spread spread, List<Charge> charges) {}

    Unpriced addUnpriced(Notice.Spread spread, List<Charge> charges) {
        Unpriced summary = new Unpriced(spread, charges);
        unpriced.computeIfAbsent(secondOf(spread.timeNs()), _ -> new LinkedHashMap<>())
                .put(spread.id(), summary);
        return summary;
    }

    /** The legs that may yet be given a summary's charges, oldest first. */
    List<ExecutionId> freeLegsFor(Unpriced summary) {
        long timeNs = summary.spread.timeNs();
        return around(timeNs)
                .flatMap(second -> firstLegs.getOrDefault(second, List.of()).stream())
                .filter(leg -> isSameTime(leg.timeNs(), timeNs) && !borne.containsKey(leg.id()))
                .map(Execution::id)
                .toList();
    }

    void give(Unpriced summary, ExecutionId leg) {
        borne.put(leg, summary);
        unpriced.getOrDefault(secondOf(summary.spread.timeNs()), new HashMap<>())
                .remove(summary.spread.id());
    }

    /** The one whose charges this leg bears, or else the oldest of its time that waits for a leg. */
    Optional<Unpriced> unpricedFor(Execution leg) {
        return Optional.ofNullable(borne.get(leg.id()))
                .or(() -> around(leg.timeNs())
                        .flatMap(second -> unpriced.getOrDefault(second, Map.of()).values().stream())
                        .filter(summary -> isSameTime(summary.spread.timeNs(), leg.timeNs()))
                        .findFirst());
    }

    private static long secondOf(long timeNs) {
        return TimeUnit.NANOSECONDS.toSeconds(timeNs);
    }

    private static Stream<Long> around(long timeNs) {
        return LongStream.rangeClosed(secondOf(timeNs) - 1, secondOf(timeNs) + 1)
                .boxed();
    }

    /** Adds a leg, and returns the same leg in the other form if that has come. A repeat gets the same answer. */
    Optional<ExecutionId> pair(Execution leg, boolean isInSummary) {
        boolean isNew = (isInSummary ? summarised : reported).putIfAbsent(leg.id(), leg) == null;
        if (isNew && !isInSummary && anyReported().orElseThrow().instrument().equals(leg.instrument())) {
            firstLegs
                    .computeIfAbsent(secondOf(leg.timeNs()), _ -> new ArrayList<>())
                    .add(leg);
        }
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
        return reported.values().stream().findFirst();
    }

    /** Whether some legs have come by themselves, and one of this summary's has not. */
    boolean awaitsLegOf(String summary) {
        return !reported.isEmpty()
                && summarised.keySet().stream()
                        .anyMatch(leg -> leg.execId().startsWith(summary + "/") && !twins.containsKey(leg));
    }

    int size() {
        return 1 + reported.size() + summarised.size() + unpriced.size();
    }
}
