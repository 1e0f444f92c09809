package org.shortfall.node;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.files.Forks;
import org.shortfall.storage.ForkReceiver;
import org.shortfall.storage.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees that a parent's node has the files for its shard's children, which may be the only copy of their accounts. It fetches
 * them if it did not see the fork itself, and drops them once each of the children's nodes has been seen to serve.
 */
final class ChildWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    /** Until the ledger has passed the fork, as the node is not ready before it has been asked. */
    private static final Duration SHORT_INTERVAL = Duration.ofMillis(100);

    private final ShortfallClient client;
    private final Forks forks;
    private final Supplier<ForkReceiver> ownCopy;
    private final int version;
    private final List<NodeConfig> peers;
    private final List<List<NodeConfig>> children;
    private final Thread thread;

    ChildWatch(ShortfallClient client, NodeConfig node, Forks forks, Supplier<ForkReceiver> ownCopy) {
        this.client = client;
        this.forks = forks;
        this.ownCopy = ownCopy;
        ClusterConfig cluster = client.cluster();
        version = cluster.slots().version();
        peers = cluster.members(node.shard()).stream()
                .filter(peer -> !peer.equals(node))
                .toList();
        children = cluster.slots().childrenOf(node.shard()).stream()
                .map(cluster::members)
                .toList();
        thread = Thread.ofVirtual().name(node.name() + "-children").start(this::watch);
    }

    private void watch() {
        try {
            while (!children.isEmpty() && !hasWhatTheyNeed()) {
                Thread.sleep(forks.isPast(version) ? INTERVAL : SHORT_INTERVAL);
            }
            forks.onFilesSeenTo(version);
            while (!children.isEmpty()) {
                Thread.sleep(INTERVAL);
                if (forks.keepsFilesOf(version)
                        && children.stream().flatMap(List::stream).allMatch(child -> serves(client, child))) {
                    forks.dropFilesOf(version);
                }
            }
        } catch (InterruptedException _) {
            // The node is stopping, or has another slot table.
        }
    }

    /** A child that serves has its accounts at two sites, and needs nothing. */
    private boolean hasWhatTheyNeed() {
        if (!forks.isPast(version)) {
            return false;
        } else if (forks.keepsFilesOf(version)) {
            return true;
        }
        try {
            ParentFetch fetch = new ParentFetch(client, ownCopy.get(), version);
            return peers.stream().allMatch(fetch::isKnownToLack)
                    || children.stream().allMatch(nodes -> nodes.stream().anyMatch(child -> serves(client, child)))
                    || fetch.fromAnyUnlessTheyDiffer(peers);
        } catch (StorageException e) {
            LOG.warn("Could not copy the files for this shard's children: {}", e.getMessage());
            return false;
        }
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
