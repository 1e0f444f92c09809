package org.shortfall.harness.drive;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Clock;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.protocol.service.Query;

/** How far the clock of each node that answers is ahead of one clock on this host. */
record ClockSurvey(Map<String, Probe> probes) {
    private static final int PROBES = 10;

    /** A round trip that is longer by this much has waited in a queue, which may put its offset out by half as much. */
    private static final long QUEUED_NS = 4_000_000;

    record Probe(long offsetNs, long roundTripNs) {}

    /** Each node's quickest round trip leaves the least doubt about when it read its clock. */
    static ClockSurvey take(ShortfallClient client, Clock clock) {
        Map<String, Probe> quickest = new ConcurrentHashMap<>();
        CompletableFuture.allOf(client.cluster().nodes().stream()
                        .map(node -> probe(client, clock, node.name(), PROBES, quickest))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        return new ClockSurvey(Map.copyOf(quickest));
    }

    private static CompletableFuture<?> probe(
            ShortfallClient client, Clock clock, String node, int times, Map<String, Probe> quickest) {
        long sentNs = clock.wallNs();
        return client.queryNode(node, new Query.Status())
                .thenCompose(status -> {
                    long tookNs = clock.wallNs() - sentNs;
                    Probe probe = new Probe(wallNs(status) - (sentNs + tookNs / 2), tookNs);
                    quickest.merge(node, probe, (one, other) -> one.roundTripNs <= other.roundTripNs ? one : other);
                    return times == 1
                            ? CompletableFuture.completedFuture(true)
                            : probe(client, clock, node, times - 1, quickest).thenApply(_ -> true);
                })
                .exceptionally(_ -> false);
    }

    private static long wallNs(NodeStatus status) {
        return Objects.requireNonNull(status.gauges().get("wall_ns"));
    }

    /**
     * How far each node is ahead of the nodes' median, in this survey or a later one, whichever is further. This host's
     * clock drops out, since it may be the one that is wrong. A node that was too busy to be timed again keeps its first offset.
     */
    Map<String, Long> worstOffsetsNs(ClockSurvey later) {
        Map<String, Probe> again = new HashMap<>(probes);
        later.probes.forEach((node, probe) -> again.merge(
                node, probe, (first, last) -> last.roundTripNs - first.roundTripNs < QUEUED_NS ? last : first));
        Map<String, Long> worst = fromMedian(probes);
        fromMedian(again)
                .forEach((node, offsetNs) ->
                        worst.merge(node, offsetNs, (first, last) -> Math.abs(first) > Math.abs(last) ? first : last));
        return worst;
    }

    private static Map<String, Long> fromMedian(Map<String, Probe> probes) {
        long[] sorted =
                probes.values().stream().mapToLong(Probe::offsetNs).sorted().toArray();
        Map<String, Long> offsets = new TreeMap<>();
        probes.forEach((node, probe) -> offsets.put(node, probe.offsetNs - sorted[sorted.length / 2]));
        return offsets;
    }
}
