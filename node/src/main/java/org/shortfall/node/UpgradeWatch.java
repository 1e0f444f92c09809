package org.shortfall.node;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.shortfall.client.NodeReport;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.NodeStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks which version other shards have activated, until that is this release's. */
final class UpgradeWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradeWatch.class);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final Thread thread;

    UpgradeWatch(
            Supplier<CompletableFuture<List<NodeReport>>> statuses,
            Function<List<NodeReport>, Version> versionIn,
            Consumer<Version> onOtherShards) {
        thread = Thread.ofVirtual().name("upgrade-watch").start(() -> run(statuses, versionIn, onOtherShards));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private static void run(
            Supplier<CompletableFuture<List<NodeReport>>> statuses,
            Function<List<NodeReport>, Version> versionIn,
            Consumer<Version> onOtherShards) {
        try {
            for (Version others = Version.V1; others != Version.CURRENT; Thread.sleep(PAUSE)) {
                try {
                    others = versionIn.apply(statuses.get().get());
                    onOtherShards.accept(others);
                } catch (ExecutionException e) {
                    LOG.debug("The other shards have not said which version they follow: {}", e.toString());
                }
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped watching the other shards' versions");
        }
    }

    static Version ofOtherShards(List<NodeReport> reports) {
        return leastOf(reports, shard -> shard != FirmOrder.DECIDING_SHARD);
    }

    /** It activates a version last, so every node of the cluster has that one. */
    static Version ofDecidingShard(List<NodeReport> reports) {
        return leastOf(reports, shard -> shard == FirmOrder.DECIDING_SHARD);
    }

    /** A node applies only what is committed, so any one speaks for its shard. A silent shard counts as having version 1. */
    private static Version leastOf(List<NodeReport> reports, IntPredicate shards) {
        long least = Collections.min(reports.stream()
                .filter(report -> shards.test(report.node().shard()))
                .collect(toMap(report -> report.node().shard(), UpgradeWatch::numberOf, Math::max))
                .values());
        return Version.numbered(Math.clamp(least, 1, Version.CURRENT.number())).orElseThrow();
    }

    private static long numberOf(NodeReport report) {
        NodeStatus status = report.status();
        return status == null ? 0 : status.gauges().getOrDefault("rules_version", 0L);
    }
}
