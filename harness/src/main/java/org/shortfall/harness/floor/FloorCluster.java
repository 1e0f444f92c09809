package org.shortfall.harness.floor;

import java.util.List;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;

/** The floor's servers are addressed as a cluster of their own, so that they use the product's links and TLS. */
public final class FloorCluster {
    /** How far above its node's client port a floor server listens. */
    public static final int PORT_OFFSET = 100;

    private FloorCluster() {}

    /** The same hosts and certificates as a real cluster, on other ports. */
    public static ClusterFolder beside(ClusterFolder cluster) {
        ClusterConfig config = cluster.config();
        List<NodeConfig> nodes =
                config.nodes().stream().map(FloorCluster::shifted).toList();
        return new ClusterFolder(
                cluster.path(),
                new ClusterConfig(
                        config.id(),
                        config.tls(),
                        config.sites(),
                        nodes,
                        List.of(),
                        null,
                        null,
                        null,
                        config.slots(),
                        List.of()));
    }

    private static NodeConfig shifted(NodeConfig node) {
        return new NodeConfig(
                node.name(),
                node.site(),
                node.shard(),
                node.host(),
                node.peerPort() + PORT_OFFSET,
                node.clientPort() + PORT_OFFSET,
                node.httpPort() + PORT_OFFSET,
                node.fixPort() + PORT_OFFSET,
                node.data());
    }

    /** The nodes that have a floor server: the first shard's, at the preferred sites. */
    public static List<NodeConfig> servers(ClusterConfig config) {
        return config.members(1).stream().filter(config::isPreferredLeader).toList();
    }
}
