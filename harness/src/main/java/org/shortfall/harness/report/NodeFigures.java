package org.shortfall.harness.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.shortfall.harness.results.NodeReading;

/**
 * What one node used in one step, by its own status.
 *
 * @param farBytesPerS what it sent to each peer over a far link
 */
public record NodeFigures(
        double cores,
        long firstResidentMib,
        long lastResidentMib,
        long peakResidentMib,
        Map<String, Long> farBytesPerS,
        Map<String, Long> countersPerS) {
    static NodeFigures of(List<NodeReading> readings) {
        Map<String, Long> countersPerS = rates(readings, NodeReading::counters);
        return new NodeFigures(
                Math.round(countersPerS.getOrDefault("cpu_ns", 0L) / 1e7) / 100.0,
                readings.getFirst().residentBytes() >> 20,
                readings.getLast().residentBytes() >> 20,
                readings.stream().mapToLong(NodeReading::residentBytes).max().orElseThrow() >> 20,
                rates(readings, NodeReading::farBytesSent),
                countersPerS);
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
