package org.shortfall.provision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.Address;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.Site;
import org.shortfall.cluster.SlotTable;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.model.InvalidInputException;

/** Configurations for new clusters, each with a new id. */
public final class Topologies {
    public static final int DEFAULT_BASE_PORT = 7400;
    static final int PORTS_PER_NODE = 4;
    private static final int LOCAL_PORTS = 100;
    private static final int MAX_LOCAL_SHARDS = LOCAL_PORTS / (PORTS_PER_NODE * ClusterConfig.REPLICAS);

    private static final int MAX_TEMPORARY_SHARDS = 20;
    private static final int MOST_RESERVED = 12;
    private static final Queue<ServerSocket> RESERVED = new ArrayDeque<>();

    private Topologies() {}

    /** Sites a, b and c on loopback, of which a and b are preferred, within 100 ports from {@code basePort}. */
    public static ClusterConfig local(int shards, int basePort, boolean tls) {
        requireFitsLocally(shards);
        return temporary(shards, basePort, tls);
    }

    /** The same for a cluster that ends with this process. It may have more shards than fit those ports, and then takes others that are free. */
    public static ClusterConfig temporary(int shards, int basePort, boolean tls) {
        if (shards < 1 || shards > MAX_TEMPORARY_SHARDS) {
            throw new InvalidInputException("a local run has 1 to " + MAX_TEMPORARY_SHARDS + " shards, not " + shards);
        }
        List<Site> sites = List.of(new Site("a", true), new Site("b", true), new Site("c", false));
        List<NodeConfig> nodes = new ArrayList<>();
        int port = basePort;
        for (int shard = 1; shard <= shards; shard++) {
            if (shard > 1 && shard % MAX_LOCAL_SHARDS == 1) {
                port = freeBasePort();
            }
            for (Site site : sites) {
                nodes.add(onLoopback(site.name(), shard, port));
                port += PORTS_PER_NODE;
            }
        }
        return new ClusterConfig(
                UUID.randomUUID(), tls, sites, nodes, List.of(), null, null, null, SlotTable.even(shards), List.of());
    }

    /** The same loopback cluster with nine voters for each shard. The witnesses take the ports after its last. */
    public static ClusterConfig withLocalWitnesses(ClusterConfig cluster) {
        requireWitnessesFitLocally(cluster.shardCount());
        return cluster.withWitnesses(witnessesOnLoopback(cluster.nodes(), lastPort(cluster) + 1), List.of());
    }

    static void requireWitnessesFitLocally(int shards) {
        int most = LOCAL_PORTS / ((PORTS_PER_NODE + WitnessConfig.PER_SITE) * ClusterConfig.REPLICAS);
        if (shards > most) {
            throw new InvalidInputException(
                    "a local cluster with witnesses has 1 to " + most + " shards, not " + shards);
        }
    }

    static int lastPort(ClusterConfig cluster) {
        return cluster.voters().stream()
                .flatMap(voter -> voter.addresses().stream())
                .mapToInt(Address::port)
                .max()
                .orElseThrow();
    }

    static List<WitnessConfig> witnessesOnLoopback(List<NodeConfig> nodes, int firstPort) {
        List<WitnessConfig> witnesses = new ArrayList<>();
        for (NodeConfig node : nodes) {
            for (int number = 1; number <= WitnessConfig.PER_SITE; number++) {
                String name = WitnessConfig.defaultName(node.site(), node.shard(), number);
                witnesses.add(new WitnessConfig(
                        name, node.site(), node.shard(), node.host(), firstPort + witnesses.size(), null));
            }
        }
        return witnesses;
    }

    static void requireFitsLocally(int shards) {
        if (shards < 1 || shards > MAX_LOCAL_SHARDS) {
            throw new InvalidInputException("a local cluster has 1 to " + MAX_LOCAL_SHARDS + " shards, not " + shards);
        }
    }

    static NodeConfig onLoopback(String site, int shard, int port) {
        return new NodeConfig(site + shard, site, shard, "127.0.0.1", port, port + 1, port + 2, port + 3, null);
    }

    /** The cluster that a topology file describes. It always uses TLS. */
    public static ClusterConfig read(Path topologyFile) {
        return TopologyFile.read(topologyFile);
    }

    /**
     * The start of 100 loopback ports that are free now, below those that systems give to outgoing connections. This process
     * holds the last, which no node uses, so that no other caller picks the same ones while the nodes are down. It holds only
     * its latest {@value #MOST_RESERVED} blocks, because a machine has 220, and a few processes that start one cluster after another would take them all.
     */
    public static int freeBasePort() {
        return ThreadLocalRandom.current()
                .ints(1000, 100, 320)
                .map(block -> block * LOCAL_PORTS)
                // A probe holds its port for a moment, which in another process's block would keep a node from
                // starting.
                .filter(base -> isFree(base + LOCAL_PORTS - 1))
                .filter(base -> IntStream.range(base, base + LOCAL_PORTS).allMatch(Topologies::isFree)
                        && reserve(base + LOCAL_PORTS - 1))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("found no " + LOCAL_PORTS + " free ports in a row"));
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = bind(port)) {
            return socket != null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static synchronized boolean reserve(int port) {
        ServerSocket socket = bind(port);
        if (socket != null && RESERVED.size() == MOST_RESERVED) {
            try {
                RESERVED.remove().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return socket != null && RESERVED.add(socket);
    }

    private static @Nullable ServerSocket bind(int port) {
        try {
            return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        } catch (BindException _) {
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
