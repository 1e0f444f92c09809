package org.shortfall.provision;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.Route;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.model.InvalidInputException;

/** The configuration of a cluster that has grown. Its present nodes stay as they are. */
public final class Growth {
    private Growth() {}

    /** A loopback cluster's new nodes take the ports after its last. */
    public static ClusterConfig local(ClusterConfig present, int shards) {
        requireMore(present, shards);
        if (!present.nodes().getFirst().peerAddress().isLoopback()) {
            throw new InvalidInputException(
                    "this cluster is not on loopback, so give its topology file with the new nodes added: --topology FILE");
        }
        Topologies.requireFitsLocally(shards);
        int port = Topologies.lastPort(present) + 1;
        List<NodeConfig> added = new ArrayList<>();
        for (int shard = present.shardCount() + 1; shard <= shards; shard++) {
            for (NodeConfig sibling : present.members(1)) {
                added.add(Topologies.onLoopback(sibling.site(), shard, port));
                port += Topologies.PORTS_PER_NODE;
            }
        }
        if (!present.hasWitnesses()) {
            return present.withShards(added, List.of(), List.of());
        }
        Topologies.requireWitnessesFitLocally(shards);
        return present.withShards(added, Topologies.witnessesOnLoopback(added, port), List.of());
    }

    /** The file describes the whole cluster, and only its further shards' nodes and their routes are taken from it. */
    public static ClusterConfig read(ClusterConfig present, int shards, Path topologyFile) {
        requireMore(present, shards);
        ClusterConfig described = Topologies.read(topologyFile);
        if (described.shardCount() != shards) {
            throw new InvalidInputException(
                    "%s describes %d shards, not %d".formatted(topologyFile, described.shardCount(), shards));
        }
        List<NodeConfig> added = described.nodes().stream()
                .filter(node -> node.shard() > present.shardCount())
                .toList();
        List<Route> routes = described.routes().stream()
                .filter(route -> described.voter(route.to()).shard() > present.shardCount())
                .toList();
        List<WitnessConfig> witnesses = described.witnesses().stream()
                .filter(witness -> witness.shard() > present.shardCount())
                .toList();
        return present.withShards(added, witnesses, routes);
    }

    /** Nine voters for each shard. Only the witnesses and their routes are taken from the file, which a loopback cluster does without. */
    public static ClusterConfig withWitnesses(ClusterConfig present, @Nullable Path topologyFile) {
        if (present.hasWitnesses()) {
            throw new InvalidInputException("the cluster has witnesses already");
        } else if (topologyFile == null
                && !present.nodes().getFirst().peerAddress().isLoopback()) {
            throw new InvalidInputException(
                    "this cluster is not on loopback, so give its topology file with the witnesses added: --topology FILE");
        } else if (topologyFile == null) {
            return Topologies.withLocalWitnesses(present);
        }
        ClusterConfig described = Topologies.read(topologyFile);
        if (!described.hasWitnesses()) {
            throw new InvalidInputException(topologyFile + " has no [[witnesses]]");
        }
        List<Route> routes = described.routes().stream()
                .filter(route -> described.voter(route.to()) instanceof WitnessConfig)
                .toList();
        return present.withWitnesses(described.witnesses(), routes);
    }

    private static void requireMore(ClusterConfig present, int shards) {
        if (shards <= present.shardCount()) {
            throw new InvalidInputException(
                    "the cluster has %d shards, and can only grow".formatted(present.shardCount()));
        }
    }
}
