package org.shortfall.node;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.SlotTable;
import org.shortfall.protocol.service.Query;
import org.shortfall.storage.ChildFolder;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.ForkFiles;
import org.shortfall.storage.ForkReceiver;
import org.shortfall.storage.PendingFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the files of a fork from a node of the parent. A forked shard's node has its first state so, from its own site if it can. */
final class ParentFetch {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration REST = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** About what the peak adds between two rounds of copying. */
    private static final int FEW_FILES = 64;

    private final ShortfallClient client;
    private final ForkReceiver folder;
    private final int version;
    private boolean wasAnswered;
    private boolean hasCaughtUp;

    ParentFetch(ShortfallClient client, ForkReceiver folder, int version) {
        this.client = client;
        this.folder = folder;
        this.version = version;
    }

    /**
     * Returns once the folder has it, however long the parent takes. If the shard is under way, the parent may have dropped
     * its copy or, after a recovery, made another, so the node is left to rebuild from its peers. So it is unless the parent
     * knows that the shard has not begun: this folder may stand in for a lost one, and the peers may be down or lost too.
     */
    static void into(ChildFolder folder, ClusterFolder cluster, NodeConfig node) {
        if (!cluster.config().slots().isNew(node.shard()) || !fetch(folder, cluster, node)) {
            LOG.warn(
                    "{} has a new folder, but its shard may have begun, so it counts as empty and rebuilds from its peers",
                    node.name());
            folder.abandon();
        }
    }

    private static boolean fetch(ChildFolder folder, ClusterFolder cluster, NodeConfig node) {
        int parent = cluster.config().slots().parentOf(node.shard());
        List<NodeConfig> sources = sources(cluster, node);
        LOG.info("{} fetches its accounts from shard {}, once that has taken the new slot table", node.name(), parent);
        try (ShortfallClient client = open(cluster, node);
                ShortfallClient early =
                        open(new ClusterFolder(cluster.path(), cluster.config().asOfLastVersion()), node)) {
            ParentFetch fetch =
                    new ParentFetch(client, folder, cluster.config().slots().version());
            ParentFetch headStart = new ParentFetch(early, folder, ForkFiles.BEFORE_THE_FORK);
            while (cluster.config().members(node.shard()).stream()
                    .noneMatch(peer -> !peer.equals(node) && ChildWatch.serves(client, peer))) {
                List<NodeConfig> agreeing = fetch.thoseThatAgree(sources);
                try {
                    if (!fetch.wasAnswered) {
                        headStart.follow(sources.getFirst(), node);
                    } else if (!fetch.isYetToBegin(parent, node.shard())) {
                        return false;
                    } else if (agreeing.stream().anyMatch(fetch::from)) {
                        return true;
                    }
                } catch (CompletionException e) {
                    LOG.warn(
                            "Could not ask shard {} whether shard {} has begun: {}",
                            parent,
                            node.shard(),
                            e.getMessage());
                }
                LockSupport.parkNanos(REST.toNanos());
            }
            return false;
        }
    }

    private boolean isYetToBegin(int parent, int child) {
        return client.query(parent, new Query.Founding(version, child, false), Consistency.CONFIRMED)
                .join()
                .value();
    }

    /** Tries each of the parent's nodes once, and otherwise leaves the folder empty. */
    static void tryInto(ChildFolder folder, ClusterFolder cluster, NodeConfig node) {
        try (ShortfallClient client = open(cluster, node)) {
            ParentFetch fetch =
                    new ParentFetch(client, folder, birthOf(cluster, node).version());
            if (fetch.thoseThatAgree(sources(cluster, node)).stream().noneMatch(fetch::from)) {
                folder.abandon();
            }
        }
    }

    private static List<NodeConfig> sources(ClusterFolder cluster, NodeConfig node) {
        return cluster.config().members(birthOf(cluster, node).parentOf(node.shard())).stream()
                .sorted(Comparator.comparing(source -> !source.site().equals(node.site())))
                .toList();
    }

    private static SlotTable birthOf(ClusterFolder cluster, NodeConfig node) {
        return cluster.config().slots().thatForked(node.shard()).orElseThrow();
    }

    private static ShortfallClient open(ClusterFolder cluster, NodeConfig node) {
        return ShortfallClient.open(ClientOptions.ofNode(cluster, node).withTimeout(PATIENCE));
    }

    /** Copies the fill index while the parent still serves every account, so that little is left once some must wait. */
    private void follow(NodeConfig source, NodeConfig node) {
        try {
            List<String> lacking = folder.keepOnly(namesAt(source));
            lacking.forEach(name -> copyUnlessMerged(source, name));
            if (!hasCaughtUp && lacking.size() <= FEW_FILES) {
                hasCaughtUp = true;
                LOG.info("{} has its parent's fill index, and is ready for the fork", node.name());
            }
        } catch (CompletionException _) {
            // The parent is down, or has taken the new table.
        }
    }

    private List<String> namesAt(NodeConfig source) {
        List<String> names = client.queryNode(source.name(), new Query.ForkFiles(version))
                .join()
                .names();
        wasAnswered = true;
        return names;
    }

    /** A parent's node may have diverged since it was last compared, and a child's three nodes would all agree on its state. */
    private List<NodeConfig> thoseThatAgree(List<NodeConfig> sources) {
        Map<NodeConfig, List<String>> hashes = hashesAt(sources);
        return hashes.keySet().stream()
                .filter(source -> Collections.frequency(hashes.values(), hashes.get(source)) > 1)
                .toList();
    }

    /** For a parent's own node, whose copy will count as a second opinion. */
    boolean fromAnyUnlessTheyDiffer(List<NodeConfig> peers) {
        Map<NodeConfig, List<String>> hashes = hashesAt(peers);
        return Set.copyOf(hashes.values()).size() == 1
                && hashes.keySet().stream().anyMatch(this::from);
    }

    /** Of those that answer and have the files, in order. An earlier release's files have no hash. */
    private Map<NodeConfig, List<String>> hashesAt(List<NodeConfig> sources) {
        Map<NodeConfig, List<String>> hashes = new LinkedHashMap<>();
        for (NodeConfig source : sources) {
            try {
                List<String> names = namesAt(source);
                if (!names.isEmpty()) {
                    hashes.put(
                            source,
                            names.stream().filter(ForkFiles::isStateHash).toList());
                }
            } catch (CompletionException e) {
                LOG.warn("Could not fetch from {}: {}", source.name(), e.getMessage());
            }
        }
        return hashes;
    }

    boolean isKnownToLack(NodeConfig source) {
        try {
            return namesAt(source).isEmpty();
        } catch (CompletionException _) {
            return false;
        }
    }

    /** Says whether the folder now has a whole copy. */
    private boolean from(NodeConfig source) {
        try {
            List<String> names = namesAt(source);
            if (names.isEmpty()) {
                return false;
            }
            folder.keepOnly(names).forEach(name -> copy(source, name));
            folder.finish();
            return true;
        } catch (CompletionException | DamagedFileException e) {
            LOG.warn("Could not fetch from {}: {}", source.name(), e.getMessage());
            return false;
        }
    }

    private void copyUnlessMerged(NodeConfig source, String name) {
        try {
            copy(source, name);
        } catch (CompletionException e) {
            if (namesAt(source).contains(name)) {
                throw e;
            }
        }
    }

    private void copy(NodeConfig source, String name) {
        try (PendingFile file = folder.receive(name)) {
            byte[] piece;
            do {
                piece = client.queryNode(source.name(), new Query.ForkFile(version, name, file.size()))
                        .join();
                file.append(ByteBuffer.wrap(piece));
            } while (piece.length > 0);
            file.publish();
        }
    }
}
