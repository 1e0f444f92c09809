package org.shortfall.harness.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.shortfall.harness.results.NodeReading;
import org.shortfall.harness.workload.Day;
import org.shortfall.harness.workload.Schedule;

/**
 * What one node used in one step, by its own status.
 *
 * @param stolenShare of all its machine's cores, what the hypervisor gave to others
 * @param clockOffsetMs how far its clock was ahead of the nodes' median, before or after the run
 * @param fillCpuNs all that the ledger's thread and workers used other than for epochs, so reads too, for each input
 * @param epochCpuMs what they used for each epoch. Each of these is null if it could not be measured
 * @param crashEpochCpuMs the same for the second in which prices crash. It is null on other days and in other steps
 * @param farBytesPerS what it sent to each peer over a far link
 */
public record NodeFigures(
        double cores,
        @Nullable Double stolenShare,
        @Nullable Double clockOffsetMs,
        @Nullable Long fillCpuNs,
        @Nullable Double epochCpuMs,
        @Nullable Double crashEpochCpuMs,
        long firstResidentMib,
        long lastResidentMib,
        long peakResidentMib,
        Map<String, Long> farBytesPerS,
        Map<String, Long> countersPerS) {
    private static final double MOST_STOLEN_SHARE = 0.05;
    private static final double MOST_CLOCK_OFFSET_MS = 10;

    static NodeFigures of(List<NodeReading> readings, Schedule schedule, @Nullable Long clockOffsetNs) {
        long epochs = growth(readings, NodeReading::epoch);
        long inputs = growth(readings, NodeReading::position) - epochs;
        long epochNs = growth(readings, counter("epoch_cpu_ns"));
        Map<String, Long> countersPerS = rates(readings, NodeReading::counters);
        long hostMs = countersPerS.getOrDefault("host_cpu_ms", 0L);
        return new NodeFigures(
                Math.round(countersPerS.getOrDefault("cpu_ns", 0L) / 1e7) / 100.0,
                hostMs == 0 ? null : Math.round(1e4 * countersPerS.getOrDefault("host_stolen_ms", 0L) / hostMs) / 1e4,
                clockOffsetNs == null ? null : Math.round(clockOffsetNs / 1e4) / 100.0,
                inputs == 0 ? null : (growth(readings, counter("ledger_cpu_ns")) - epochNs) / inputs,
                epochCpuMs(readings),
                schedule.day() == Day.CRASH
                        ? epochCpuMs(readings.stream()
                                .filter(RunSpan.ofEvent(schedule)::holds)
                                .toList())
                        : null,
                readings.getFirst().residentBytes() >> 20,
                readings.getLast().residentBytes() >> 20,
                readings.stream().mapToLong(NodeReading::residentBytes).max().orElseThrow() >> 20,
                rates(readings, NodeReading::farBytesSent),
                countersPerS);
    }

    private static @Nullable Double epochCpuMs(List<NodeReading> readings) {
        long epochs = growth(readings, NodeReading::epoch);
        return epochs == 0 ? null : Math.round(growth(readings, counter("epoch_cpu_ns")) / 1e4 / epochs) / 100.0;
    }

    /** Whether its machine, and not the product, may explain a bad figure. */
    boolean wasDisturbed() {
        return (stolenShare != null && stolenShare > MOST_STOLEN_SHARE)
                || (clockOffsetMs != null && Math.abs(clockOffsetMs) > MOST_CLOCK_OFFSET_MS);
    }

    private static ToLongFunction<NodeReading> counter(String name) {
        return reading -> reading.counters().getOrDefault(name, 0L);
    }

    /** Leaves out the seconds in which the node started or caught up, as it then skips epochs and loads snapshots. */
    private static long growth(List<NodeReading> readings, ToLongFunction<NodeReading> total) {
        ToLongFunction<NodeReading> processCpuNs = counter("cpu_ns");
        long grown = 0;
        for (int i = 1; i < readings.size(); i++) {
            NodeReading before = readings.get(i - 1);
            NodeReading after = readings.get(i);
            if (before.serving()
                    && after.serving()
                    && processCpuNs.applyAsLong(after) >= processCpuNs.applyAsLong(before)) {
                grown += total.applyAsLong(after) - total.applyAsLong(before);
            }
        }
        return grown;
    }

    /** A total that falls has started again from zero, with its process. */
    private static Map<String, Long> rates(
            List<NodeReading> readings, Function<NodeReading, Map<String, Long>> totals) {
        Map<String, Long> growth = new TreeMap<>();
        for (int i = 1; i < readings.size(); i++) {
            Map<String, Long> before = totals.apply(readings.get(i - 1));
            totals.apply(readings.get(i)).forEach((name, total) -> {
                long earlier = before.getOrDefault(name, 0L);
                growth.merge(name, total < earlier ? total : total - earlier, Long::sum);
            });
        }
        double seconds = (readings.getLast().atNs() - readings.getFirst().atNs()) / 1e9;
        growth.replaceAll((_, grown) -> Math.round(grown / seconds));
        return growth;
    }
}
