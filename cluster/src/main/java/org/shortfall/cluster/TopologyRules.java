package org.shortfall.cluster;

import static org.shortfall.cluster.Checks.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The rules that tie a cluster's sites, nodes, routes and slots together. */
final class TopologyRules {
    private final List<Site> sites;
    private final List<NodeConfig> nodes;
    private final List<WitnessConfig> witnesses;
    private final List<VoterConfig> voters;
    private final Set<String> siteNames = new HashSet<>();
    private final Set<String> nodeNames = new HashSet<>();

    TopologyRules(List<Site> sites, List<NodeConfig> nodes, List<WitnessConfig> witnesses) {
        this.witnesses = witnesses;
        this.voters =
                Stream.<VoterConfig>concat(nodes.stream(), witnesses.stream()).toList();
        this.sites = sites;
        this.nodes = nodes;
    }

    void check(boolean tls, List<Route> routes, SlotTable slots) {
        require(!nodes.isEmpty(), "the cluster has no nodes");
        checkNames();
        int shardCount = nodes.stream().mapToInt(NodeConfig::shard).max().orElseThrow();
        for (int shard = 1; shard <= shardCount; shard++) {
            checkShard(shard);
        }
        for (int shard : slots.shards()) {
            require(shard >= 1 && shard <= shardCount, "the slot table names shard " + shard + ", which has no nodes");
        }
        if (!witnesses.isEmpty()) {
            checkWitnesses();
        }
        checkAddresses(tls);
        checkRoutes(tls, routes);
    }

    private void checkNames() {
        for (Site site : sites) {
            require(siteNames.add(site.name()), "site " + site.name() + " is listed twice");
        }
        for (VoterConfig node : voters) {
            require(nodeNames.add(node.name()), "node " + node.name() + " is listed twice");
            require(siteNames.contains(node.site()), "node " + node.name() + " is at the unknown site " + node.site());
        }
        for (Site site : sites) {
            require(
                    nodes.stream().anyMatch(node -> node.site().equals(site.name())),
                    "site " + site.name() + " has no nodes");
        }
    }

    private void checkShard(int shard) {
        List<NodeConfig> members =
                nodes.stream().filter(node -> node.shard() == shard).toList();
        require(
                members.size() == ClusterConfig.REPLICAS,
                "shard " + shard + " has " + members.size() + " nodes; it needs one at each of three sites");
        Map<String, String> nodeBySite = new HashMap<>();
        for (NodeConfig node : members) {
            String other = nodeBySite.put(node.site(), node.name());
            require(
                    other == null,
                    "site %s holds a majority of shard %d (%s and %s), so losing it would lose saved fills"
                            .formatted(node.site(), shard, other, node.name()));
        }
    }

    private void checkWitnesses() {
        for (WitnessConfig witness : witnesses) {
            require(
                    nodes.stream().anyMatch(node -> isBeside(witness, node)),
                    "witness %s is for shard %d, which has no node at site %s"
                            .formatted(witness.name(), witness.shard(), witness.site()));
        }
        for (NodeConfig node : nodes) {
            long count = witnesses.stream()
                    .filter(witness -> isBeside(witness, node))
                    .count();
            require(
                    count == WitnessConfig.PER_SITE,
                    "shard %d has %d %s at site %s; a cluster has either no witnesses, or two for each shard at each of its sites"
                            .formatted(node.shard(), count, count == 1 ? "witness" : "witnesses", node.site()));
        }
        Map<String, String> voterByPlace = new HashMap<>();
        for (VoterConfig voter : voters) {
            String other = voterByPlace.put(voter.shard() + " " + voter.host().toLowerCase(Locale.ROOT), voter.name());
            require(
                    other == null || voter.peerAddress().isLoopback(),
                    "%s and %s are both on %s, which would take two of shard %d's votes with it; a host holds at most one voter of each shard"
                            .formatted(other, voter.name(), voter.host(), voter.shard()));
        }
    }

    private static boolean isBeside(WitnessConfig witness, NodeConfig node) {
        return witness.shard() == node.shard() && witness.site().equals(node.site());
    }

    private void checkAddresses(boolean tls) {
        Map<Address, String> owners = new HashMap<>();
        NodeConfig first = nodes.getFirst();
        for (VoterConfig node : voters) {
            boolean loopback = node.peerAddress().isLoopback();
            require(tls || loopback, "node " + node.name() + " is not on loopback, so the cluster must use TLS");
            require(
                    loopback == first.peerAddress().isLoopback(),
                    "only one of %s and %s is on loopback, where other hosts can't reach it"
                            .formatted(first.name(), node.name()));
            for (Address address : node.addresses()) {
                String other = owners.put(address, node.name());
                require(other == null, address + " is used twice, by " + other + " and by " + node.name());
            }
        }
    }

    private void checkRoutes(boolean tls, List<Route> routes) {
        Set<String> seen = new HashSet<>();
        for (Route route : routes) {
            String label = "the route from " + route.from() + " to " + route.to();
            require(siteNames.contains(route.from()), label + " starts at an unknown site");
            require(nodeNames.contains(route.to()), label + " ends at an unknown node");
            require(seen.add(label), label + " is listed twice");
            Address client = route.client();
            require(
                    client != null
                            || witnesses.stream()
                                    .anyMatch(witness -> witness.name().equals(route.to())),
                    label + " needs peer and client");
            require(
                    tls || (route.peer().isLoopback() && (client == null || client.isLoopback())),
                    label + " leaves loopback, so the cluster must use TLS");
        }
    }
}
