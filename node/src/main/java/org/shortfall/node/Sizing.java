package org.shortfall.node;

import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;

/** How many threads a node gives to the stages that can have several. */
record Sizing(int workers, int clientLoops) {
    private static final int MOST_WORKERS = 8;

    /** Nodes on one host share its cores. The property {@code shortfall.partitions} sets the count outright. */
    static Sizing of(ClusterConfig config, NodeConfig node) {
        long neighbours = config.nodes().stream()
                .filter(other -> other.host().equals(node.host()))
                .count();
        long cores = Runtime.getRuntime().availableProcessors() / neighbours;
        int workers = Integer.getInteger("shortfall.partitions", Math.clamp(cores * 7 / 8, 1, MOST_WORKERS));
        return new Sizing(workers, Math.clamp(cores / 4, 1, 4));
    }
}
