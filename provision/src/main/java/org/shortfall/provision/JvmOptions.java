package org.shortfall.provision;

import java.util.Locale;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;

/** A node's own JVM options. They are shares of memory and not sizes, as a cluster is often created on another machine. */
final class JvmOptions {
    private static final double HEAP_PERCENT_OF_HOST = 70;

    private JvmOptions() {}

    /** The text of its file. */
    static String of(NodeConfig node, ClusterConfig cluster) {
        boolean isLocal = node.peerAddress().isLoopback();
        long sharing = cluster.nodes().stream()
                .filter(other -> isLocal || other.host().equals(node.host()))
                .count();
        String text = String.format(Locale.ROOT, """
                # The JVM's options for node %s, which you may edit. They override the installation's jvm/node.options.
                -XX:MaxRAMPercentage=%.1f
                """, node.name(), HEAP_PERCENT_OF_HOST / sharing);
        if (sharing > 1) {
            return text + onASharedHost() + compilersOf(node);
        }
        return cluster.shardCount() == 1 ? text : text + """
                # Every node holds every instrument, and a cluster of several shards may have a million.
                -XX:InitialRAMPercentage=20
                """;
    }

    private static String onASharedHost() {
        return """
                # Other nodes share this host, so the heap starts small and grows as it must.
                -XX:InitialRAMPercentage=1.5
                -XX:-AlwaysPreTouch
                """;
    }

    private static String compilersOf(VoterConfig voter) {
        boolean hasFewCores =
                voter.peerAddress().isLoopback() && Runtime.getRuntime().availableProcessors() < 4;
        return hasFewCores ? """
                # On so few cores, the nodes' optimizing compilers would starve the cluster for a minute.
                -XX:TieredStopAtLevel=1
                """ : "";
    }

    static String ofWitness(VoterConfig witness) {
        return """
        # The JVM's options for witness %s, which you may edit. They override the installation's jvm/node.options.
        # It needs more than its first heap only while two replicas are down: 1 GiB then holds its place in 6 million entries.
        -Xms96m
        -Xmx1g
        -XX:MaxNewSize=32m
        -XX:G1HeapRegionSize=1m
        -XX:ParallelGCThreads=2
        -XX:ActiveProcessorCount=2
        """.formatted(witness.name()) + compilersOf(witness);
    }
}
