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
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.FillTrace;

/** An order's recent fills. It pairs each leg of a summary with the report of its own that has the same figures. */
final class SpreadOrder {
    private final Map<ExecutionId, Execution> reported = new LinkedHashMap<>();
    private final Map<ExecutionId, Execution> summarised = new LinkedHashMap<>();
    private final Map<ExecutionId, ExecutionId> twins = new HashMap<>();

    /** The summaries with no leg prices that wait for a leg, by the second of their time. */
    private final Map<Long, Map<ExecutionId, FillTrace>> unpriced = new HashMap<>();

    /** By second, the reports of the leg that came first. Each fill of the spread has one. */
    private final Map<Long, List<Execution>> firstLegs = new HashMap<>();

    /** Each first leg goes with the oldest such summary of its time, charged or not, and these hold that both ways. */
    private final Map<ExecutionId, FillTrace> borne = new HashMap<>();

    private final Map<ExecutionId, ExecutionId> bearers = new HashMap<>();
    private final Map<ExecutionId, FillTrace> summaries = new HashMap<>();

    boolean hasSummary;
    boolean hasMarkedLeg;
    private boolean hasReport;

    /** Empty while only later legs are known, as when the traces begin in the middle of a fill. */
    private String firstInstrument = "";

    /** How many orders the session had turned to when it last turned to this one. */
    long turn;

    /** One that is not booked shows that the other form has come, though that may be forgotten. A repeat changes nothing. */
    void add(FillTrace trace) {
        boolean isSummary = trace.form() == FillTrace.Form.SUMMARY;
        hasSummary |= isSummary || !trace.isBooked();
        hasReport |= !isSummary || (!trace.isBooked() && !trace.fills().isEmpty());
        hasMarkedLeg |= trace.form() == FillTrace.Form.MARKED_LEG;
        for (Execution leg : trace.fills()) {
            if (isSummary) {
                summarised.putIfAbsent(leg.id(), leg);
            } else {
                addReported(leg, trace.isLaterLeg());
            }
        }
        if (isSummary
                && summaries.putIfAbsent(trace.id(), trace) == null
                && trace.fills().isEmpty()) {
            unpriced.computeIfAbsent(secondOf(trace.timeNs()), _ -> new LinkedHashMap<>())
                    .put(trace.id(), trace);
            legsFor(trace).findFirst().ifPresent(leg -> give(trace, leg));
        }
    }

    boolean isLaterLeg(Execution leg) {
        return !firstInstrument.isEmpty() && !firstInstrument.equals(leg.instrument());
    }

    void addReported(Execution leg, boolean isLaterLeg) {
        hasReport = true;
        if (reported.putIfAbsent(leg.id(), leg) == null && !isLaterLeg && !isLaterLeg(leg)) {
            firstInstrument = leg.instrument();
            firstLegs
                    .computeIfAbsent(secondOf(leg.timeNs()), _ -> new ArrayList<>())
                    .add(leg);
            waitingFor(leg).findFirst().ifPresent(summary -> give(summary, leg.id()));
        }
    }

    /** Whether a leg in another instrument has been reported under this one's identity. */
    boolean hasNamesakeOf(Execution leg) {
        Execution first = reported.get(leg.id());
        return first != null && !first.instrument().equals(leg.instrument());
    }

    boolean has(FillTrace trace) {
        return (trace.form() == FillTrace.Form.SUMMARY ? summaries : reported).containsKey(trace.id());
    }

    boolean hasReport() {
        return hasReport;
    }

    /** The summary of this identity, if it states charges and gives no leg a price. */
    Optional<FillTrace> unpriced(ExecutionId id) {
        return Optional.ofNullable(summaries.get(id))
                .filter(summary -> !summary.charges().isEmpty());
    }

    /** The leg that goes with a summary, and then those of its time that go with none, oldest first. */
    Stream<ExecutionId> legsFor(FillTrace summary) {
        long timeNs = summary.timeNs();
        return Stream.concat(
                Stream.ofNullable(bearers.get(summary.id())),
                around(timeNs)
                        .flatMap(second -> firstLegs.getOrDefault(second, List.of()).stream())
                        .filter(leg -> isSameTime(leg.timeNs(), timeNs) && !borne.containsKey(leg.id()))
                        .map(Execution::id));
    }

    void give(FillTrace summary, ExecutionId leg) {
        ExecutionId before = bearers.put(summary.id(), leg);
        if (before != null) {
            borne.remove(before, summary);
        }
        borne.put(leg, summary);
        unpriced.getOrDefault(secondOf(summary.timeNs()), new HashMap<>()).remove(summary.id());
    }

    Optional<FillTrace> borneBy(Execution leg) {
        return Optional.ofNullable(borne.get(leg.id()));
    }

    /** The summaries of its time that have no leg, oldest first. */
    Stream<FillTrace> waitingFor(Execution leg) {
        return around(leg.timeNs())
                .flatMap(second -> unpriced.getOrDefault(second, Map.of()).values().stream())
                .filter(summary -> isSameTime(summary.timeNs(), leg.timeNs()));
    }

    private static long secondOf(long timeNs) {
        return TimeUnit.NANOSECONDS.toSeconds(timeNs);
    }

    private static Stream<Long> around(long timeNs) {
        return LongStream.rangeClosed(secondOf(timeNs) - 1, secondOf(timeNs) + 1)
                .boxed();
    }

    /** The same leg in the other form. It is the leg itself if that is paired with one that is forgotten. */
    Optional<ExecutionId> twinOf(ExecutionId leg) {
        return Optional.ofNullable(twins.get(leg));
    }

    /** Those in the other form with this leg's figures that are not known to be paired, oldest first. */
    List<ExecutionId> possibleTwinsOf(Execution leg, boolean isInSummary) {
        return (isInSummary ? reported : summarised)
                .values().stream()
                        .filter(other -> !twins.containsKey(other.id()) && areAlike(leg, other))
                        .map(Execution::id)
                        .toList();
    }

    void pair(ExecutionId one, ExecutionId other) {
        twins.put(one, other);
        twins.put(other, one);
    }

    /** Whether it has come only in the form that this leg is not in, and with a leg of the same figures. */
    boolean lacks(Execution leg, boolean isInSummary) {
        return (isInSummary ? hasMarkedLeg && !hasSummary : !hasReport)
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

    List<ExecutionId> legsOf(String summary) {
        return summarised.keySet().stream()
                .filter(leg -> leg.execId().startsWith(summary + "/"))
                .toList();
    }

    int size() {
        return 1 + reported.size() + summarised.size() + summaries.size();
    }
}
