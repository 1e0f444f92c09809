package org.shortfall.harness.results;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Source;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/**
 * What some or all of a run's load processes measured.
 *
 * @param clockOffsetsNs how far each node's clock was ahead of the nodes' median
 * @param verdict null until the run has been checked
 */
public record Results(
        int version,
        Run run,
        List<TrafficShare> parts,
        SortedMap<String, Meter> sites,
        List<NodeReading> readings,
        Map<String, Long> clockOffsetsNs,
        @Nullable FinalCheck verdict) {
    public static final int VERSION = 3;
    /** It has no clock offsets. */
    private static final int OLDEST_VERSION = 2;

    public Results {
        Limits.whole("the version of a result file", version, OLDEST_VERSION, VERSION);
        clockOffsetsNs = Objects.requireNonNullElse(clockOffsetsNs, Map.of());
    }

    public static Results of(
            Run run, TrafficShare part, Meter meter, List<NodeReading> readings, Map<String, Long> clockOffsetsNs) {
        return new Results(
                VERSION, run, List.of(part), new TreeMap<>(Map.of(part.site(), meter)), readings, clockOffsetsNs, null);
    }

    /** Refuses results of different runs, and a part that is there twice. */
    public static Results merge(List<Results> all) {
        Run run = all.getFirst().run();
        List<TrafficShare> parts = new ArrayList<>();
        SortedMap<String, Meter> sites = new TreeMap<>();
        List<NodeReading> readings = new ArrayList<>();
        Map<String, Long> clockOffsetsNs = new TreeMap<>();
        FinalCheck verdict = null;
        for (Results results : all) {
            if (!results.run().equals(run)) {
                throw new InvalidInputException("the results are of different runs: " + run + " and " + results.run());
            }
            if (!Collections.disjoint(parts, results.parts())) {
                throw new InvalidInputException("one of the parts " + results.parts() + " is there twice");
            }
            parts.addAll(results.parts());
            results.sites()
                    .forEach((site, meter) -> sites.computeIfAbsent(site, _ -> Meter.of(run.schedule()))
                            .add(meter));
            readings.addAll(results.readings());
            clockOffsetsNs.putAll(results.clockOffsetsNs());
            verdict = graver(verdict, results.verdict());
        }
        readings.sort(Comparator.comparingLong(NodeReading::atNs));
        return new Results(VERSION, run, parts, sites, readings, clockOffsetsNs, verdict);
    }

    private static @Nullable FinalCheck graver(@Nullable FinalCheck one, @Nullable FinalCheck other) {
        return one == null
                        || (other != null
                                && other.wrongs().count() > one.wrongs().count())
                ? other
                : one;
    }

    public Results with(FinalCheck newVerdict) {
        return new Results(version, run, parts, sites, readings, clockOffsetsNs, newVerdict);
    }

    /** With a reading from before the run, and one from after it. */
    public Results between(NodeReading before, NodeReading after) {
        List<NodeReading> all = new ArrayList<>(readings);
        all.addFirst(before);
        all.addLast(after);
        return new Results(version, run, parts, sites, all, clockOffsetsNs, verdict);
    }

    public List<Sample> samples() {
        return sites.values().stream()
                .flatMap(meter -> meter.samples().stream())
                .toList();
    }

    /** Whether, in the second of the day's event, an answer was stale or a fill's wait was longer than prices stay fresh. */
    public boolean wasLateAtItsEvent() {
        int second = run.schedule().eventS();
        long fromNs = second * Schedule.NS_PER_S;
        return sites.values().stream()
                .anyMatch(meter -> meter.timeline().sum(Count.STALE, fromNs, fromNs + Schedule.NS_PER_S) > 0
                        || meter.fillWaits().get(second).percentileMs(100) > Limits.FRESH_MS);
    }

    /** Whether every part of every site is here. */
    public boolean hasEveryPart() {
        return sites.size() == Source.SITES
                && parts.stream()
                        .allMatch(part -> parts.stream()
                                        .filter(other -> other.site().equals(part.site()))
                                        .count()
                                == part.parts());
    }
}
