package org.shortfall.node;

import java.util.BitSet;
import java.util.List;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.replica.ReplicaSettings;

/**
 * How many threads a node gives to the stages that can have several, and how many inputs it admits ahead of them.
 *
 * @param workersCores the core that each worker keeps to, or none if the system is to place them
 */
record Sizing(int workers, int clientLoops, long windowBytes, List<Integer> workersCores) {
    private static final int MOST_WORKERS = 8;

    /** Nodes on one host share its cores. The JVM's {@code ActiveProcessorCount} gives a node fewer, and then no worker keeps to one. */
    static Sizing of(ClusterConfig config, NodeConfig node) {
        long neighbours = config.nodes().stream()
                .filter(other -> other.host().equals(node.host()))
                .count();
        long cores = Runtime.getRuntime().availableProcessors() / neighbours;
        int workers = Math.clamp(cores * 7 / 8, 1, MOST_WORKERS);
        long windowBytes = Math.clamp(cores, 1, MOST_WORKERS + 2) * ReplicaSettings.WINDOW_BYTES_PER_CORE;
        return new Sizing(workers, Math.clamp(cores / 4, 1, 4), windowBytes, coresFor(workers, cores, Cores.allowed()));
    }

    /**
     * An epoch ends with its slowest worker, and two that the system wakes on one core both take twice as long. So where cores
     * are scarce each worker keeps to one. A node with only a share of the allowed cores can't tell which are its own.
     */
    static List<Integer> coresFor(int workers, long ownCores, BitSet allowed) {
        boolean keeps = allowed.cardinality() == ownCores && workers < ownCores && ownCores < 2L * workers;
        return keeps ? allowed.stream().boxed().toList().reversed().subList(0, workers) : List.of();
    }
}
