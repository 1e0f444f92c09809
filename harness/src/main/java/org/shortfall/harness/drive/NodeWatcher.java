package org.shortfall.harness.drive;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.harness.results.NodeReading;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.protocol.service.Query;

/** Reads the status of one site's nodes at every second of the run. A node that is down leaves no reading. */
final class NodeWatcher extends Actor {
    private final ClusterConfig config;
    private final Queue<NodeReading> readings = new ConcurrentLinkedQueue<>();

    private volatile Map<String, Long> clockOffsetsNs = Map.of();

    NodeWatcher(Stage stage) {
        super(stage);
        config = stage.folder().config();
    }

    List<NodeReading> readings() {
        return List.copyOf(readings);
    }

    /** Of this site's nodes. They are known once the run is over. */
    Map<String, Long> clockOffsetsNs() {
        return clockOffsetsNs;
    }

    @Override
    void work() {
        try (ShortfallClient client = stage.openClient()) {
            // On a busy machine a survey takes seconds, and the first readings must not wait for it.
            CompletableFuture<ClockSurvey> before = CompletableFuture.supplyAsync(
                    () -> ClockSurvey.take(client, stage.clock()), Thread::startVirtualThread);
            for (long atNs = 0; atNs <= stage.schedule().endNs(); atNs += Schedule.NS_PER_S) {
                stage.clock().sleepUntil(atNs);
                config.nodes().stream()
                        .filter(node -> node.site().equals(stage.part().site()))
                        .forEach(node -> ask(client, node));
            }
            stage.clock().sleepUntil(stage.graceEndNs());
            Map<String, Long> offsetsNs = before.join().worstOffsetsNs(ClockSurvey.take(client, stage.clock()));
            offsetsNs
                    .keySet()
                    .removeIf(node ->
                            !config.node(node).site().equals(stage.part().site()));
            clockOffsetsNs = offsetsNs;
        }
    }

    private void ask(ShortfallClient client, NodeConfig node) {
        long askedNs = stage.clock().nowNs();
        var _ = client.queryNode(node.name(), new Query.Status())
                .thenAccept(status -> readings.add(NodeReading.of(config, askedNs, status)));
    }
}
