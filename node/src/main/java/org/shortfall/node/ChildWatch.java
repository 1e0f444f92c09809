package org.shortfall.node;

import java.time.Duration;
import java.util.List;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.files.Forks;

/** Drops the files that a node keeps for its shard's children, once each of their nodes has been seen to run. */
final class ChildWatch implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final Thread thread;

    ChildWatch(ShortfallClient client, NodeConfig node, Forks forks) {
        ClusterConfig cluster = client.cluster();
        int version = cluster.slots().version();
        List<NodeConfig> children = cluster.slots().childrenOf(node.shard()).stream()
                .flatMap(child -> cluster.members(child).stream())
                .toList();
        thread = Thread.ofVirtual().name(node.name() + "-children").start(() -> {
            try {
                while (!children.isEmpty()) {
                    Thread.sleep(INTERVAL);
                    if (forks.keepsFilesOf(version) && children.stream().allMatch(child -> serves(client, child))) {
                        forks.dropFilesOf(version);
                    }
                }
            } catch (InterruptedException _) {
                // The node is stopping, or has another slot table.
            }
        });
    }

    /**
     * Whether the child's node is serving. A reply alone is not enough: a node that lost its folder before it fetched
     * anything replies too, but it does not serve until its peers have fetched the state.
     */
    static boolean serves(ShortfallClient client, NodeConfig child) {
        return client.queryNode(child.name(), new Query.Status())
                .handle((status, failure) -> failure == null && status.serving())
                .join();
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
