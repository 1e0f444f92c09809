package org.shortfall.node;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.shortfall.client.NodeReport;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.replica.peers.OldPeerException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks which version the other shards have activated, and which their nodes could follow. Every node must know that no shard is too
 * old to work with. It goes on asking until its own shard has this release's version, which waits for every node's upgrade, and in
 * the deciding shard for every other shard's activation.
 */
final class UpgradeWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradeWatch.class);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final int shard;
    private final Supplier<CompletableFuture<List<NodeReport>>> statuses;
    private final Consumer<Version> onOtherShards;
    private final Consumer<Version> onOtherNodes;
    private final Consumer<OldPeerException> stop;
    private final Thread thread;

    /** By name, the latest version that each node of another shard had when it last answered. */
    private final Map<String, Long> builds = new HashMap<>();

    UpgradeWatch(
            int shard,
            Supplier<CompletableFuture<List<NodeReport>>> statuses,
            Consumer<Version> onOtherShards,
            Consumer<Version> onOtherNodes,
            Consumer<OldPeerException> stop) {
        this.shard = shard;
        this.statuses = statuses;
        this.onOtherShards = onOtherShards;
        this.onOtherNodes = onOtherNodes;
        this.stop = stop;
        thread = Thread.ofVirtual().name("upgrade-watch").start(this::run);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        try {
            while (!ask()) {
                Thread.sleep(PAUSE);
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped watching the other shards' versions");
        }
    }

    /** Returns whether there is nothing more to learn. */
    private boolean ask() throws InterruptedException {
        try {
            List<NodeReport> all = statuses.get().get();
            List<NodeReport> others = all.stream()
                    .filter(report -> report.node().shard() != shard)
                    .toList();
            Optional<NodeReport> old =
                    others.stream().filter(UpgradeWatch::isTooOld).findFirst();
            old.ifPresent(
                    report -> stop.accept(new OldPeerException(report.node().name(), numberOf(report))));
            Version least = leastOf(others);
            onOtherShards.accept(least);
            // A node that has seen its shard activate the version holds nothing back, whatever it last saw elsewhere.
            boolean isActive = all.stream()
                    .anyMatch(report -> report.node().shard() == shard && numberOf(report) >= Version.CURRENT.number());
            onOtherNodes.accept(isActive ? Version.CURRENT : leastBuildAfter(others));
            return old.isPresent()
                    || (isActive
                            && least.has(shard == FirmOrder.DECIDING_SHARD ? Version.CURRENT : Version.OLDEST_PEER));
        } catch (ExecutionException e) {
            LOG.debug("The other shards have not said which version they follow: {}", e.toString());
            return false;
        }
    }

    /** A node that has fallen silent may come back with the same build. The last release does not state its version. */
    private Version leastBuildAfter(List<NodeReport> reports) {
        for (NodeReport report : reports) {
            NodeStatus status = report.status();
            if (status != null) {
                builds.put(report.node().name(), status.gauges().getOrDefault("latest_rules_version", (long)
                        Version.OLDEST_PEER.number()));
            }
        }
        return known(builds.values().stream().min(Long::compare).orElse(Long.MAX_VALUE));
    }

    /**
     * Only a node that serves has shown its shard's version, since any node passes through earlier ones as it replays. A node of this
     * release never serves under old rules, except in a new shard, which has version 1 until its first entry.
     */
    private static boolean isTooOld(NodeReport report) {
        long number = numberOf(report);
        return report.isServing() && number > Version.V1.number() && number < Version.OLDEST_PEER.number();
    }

    /** A node applies only what is committed, so any one speaks for its shard. A silent shard counts as having version 1. */
    static Version leastOf(List<NodeReport> reports) {
        long least = Collections.min(reports.stream()
                .collect(toMap(report -> report.node().shard(), UpgradeWatch::numberOf, Math::max))
                .values());
        return known(least);
    }

    private static Version known(long number) {
        return Version.numbered(Math.clamp(number, 1, Version.CURRENT.number())).orElseThrow();
    }

    private static long numberOf(NodeReport report) {
        NodeStatus status = report.status();
        return status == null ? 0 : status.gauges().getOrDefault("rules_version", 0L);
    }
}
