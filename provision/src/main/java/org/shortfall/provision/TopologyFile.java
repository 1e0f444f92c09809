package org.shortfall.provision;

import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.Archive;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.Route;
import org.shortfall.cluster.Site;
import org.shortfall.cluster.SlotTable;
import org.shortfall.cluster.TomlFiles;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.model.InvalidInputException;

/** What an operator writes to describe a cluster: the configuration, less all that has a default. */
record TopologyFile(
        @Nullable List<Site> sites,
        @Nullable List<Node> nodes,
        @Nullable List<Witness> witnesses,
        @Nullable List<Route> routes,
        @Nullable Integer historyMib,
        @Nullable Integer feedClockErrorMs,
        @Nullable Archive archive,
        @Nullable List<FixSession> fixSessions) {

    private static final int FORMAT_VERSION = 1;

    record Node(
            @Nullable String name,
            @Nullable String site,
            @Nullable Integer shard,
            @Nullable String host,
            @Nullable Integer peerPort,
            @Nullable Integer clientPort,
            @Nullable Integer httpPort,
            @Nullable Integer fixPort,
            @Nullable String data) {

        /** By default a site's nth node holds shard n, and a host's nodes take four ports each. */
        NodeConfig withDefaults(List<NodeConfig> earlier) {
            if (site == null || host == null) {
                throw new InvalidInputException("node number " + (earlier.size() + 1) + " needs a site and a host");
            }
            int atSite = (int)
                    earlier.stream().filter(node -> node.site().equals(site)).count();
            int atHost = (int)
                    earlier.stream().filter(node -> node.host().equals(host)).count();
            int shardNumber = requireNonNullElse(shard, atSite + 1);
            int port = requireNonNullElse(peerPort, Topologies.DEFAULT_BASE_PORT + Topologies.PORTS_PER_NODE * atHost);
            return new NodeConfig(
                    requireNonNullElse(name, site + shardNumber),
                    site,
                    shardNumber,
                    host,
                    port,
                    requireNonNullElse(clientPort, port + 1),
                    requireNonNullElse(httpPort, port + 2),
                    requireNonNullElse(fixPort, port + 3),
                    data);
        }
    }

    record Witness(
            @Nullable String name,
            @Nullable String site,
            @Nullable Integer shard,
            @Nullable String host,
            @Nullable Integer peerPort,
            @Nullable String data) {
        private static final int FIRST_PORT = 7480;

        /** By default a site's first two witnesses are for shard 1, and a host's witnesses take one port each. */
        WitnessConfig withDefaults(List<WitnessConfig> earlier) {
            if (site == null || host == null) {
                throw new InvalidInputException("witness number " + (earlier.size() + 1) + " needs a site and a host");
            }
            List<WitnessConfig> atSite =
                    earlier.stream().filter(other -> other.site().equals(site)).toList();
            int atHost = (int)
                    earlier.stream().filter(other -> other.host().equals(host)).count();
            int shardNumber = requireNonNullElse(shard, atSite.size() / WitnessConfig.PER_SITE + 1);
            long number = atSite.stream()
                            .filter(other -> other.shard() == shardNumber)
                            .count()
                    + 1;
            return new WitnessConfig(
                    requireNonNullElse(name, WitnessConfig.defaultName(site, shardNumber, number)),
                    site,
                    shardNumber,
                    host,
                    requireNonNullElse(peerPort, FIRST_PORT + atHost),
                    data);
        }
    }

    static ClusterConfig read(Path file) {
        TopologyFile topology = TomlFiles.read(file, FORMAT_VERSION, TopologyFile.class);
        try {
            return topology.toConfig();
        } catch (InvalidInputException e) {
            throw new InvalidInputException(file + ": " + e.getMessage());
        }
    }

    private ClusterConfig toConfig() {
        List<NodeConfig> configs = new ArrayList<>();
        for (Node node : requireNonNullElse(nodes, List.<Node>of())) {
            configs.add(node.withDefaults(configs));
        }
        List<WitnessConfig> witnessConfigs = new ArrayList<>();
        for (Witness witness : requireNonNullElse(witnesses, List.<Witness>of())) {
            witnessConfigs.add(witness.withDefaults(witnessConfigs));
        }
        int shards = configs.stream().mapToInt(NodeConfig::shard).max().orElse(1);
        return new ClusterConfig(
                UUID.randomUUID(),
                true,
                sites != null ? sites : impliedSites(configs),
                configs,
                witnessConfigs,
                requireNonNullElse(routes, List.of()),
                historyMib,
                feedClockErrorMs,
                archive,
                SlotTable.even(shards),
                requireNonNullElse(fixSessions, List.of()));
    }

    /** The sites in order of first mention; the first two are preferred. */
    private static List<Site> impliedSites(List<NodeConfig> nodes) {
        List<String> names = nodes.stream().map(NodeConfig::site).distinct().toList();
        return names.stream()
                .map(name -> new Site(name, names.indexOf(name) < 2))
                .toList();
    }
}
