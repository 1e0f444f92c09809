package org.shortfall.cluster;

import static org.shortfall.cluster.Checks.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rules that tie a cluster's sites, nodes, routes and slots together. */
final class TopologyRules {
    private final List<Site> sites;
    private final List<NodeConfig> nodes;
    private final Set<String> siteNames = new HashSet<>();
    private final Set<String> nodeNames = new HashSet<>();

    TopologyRules(List<Site> sites, List<NodeConfig> nodes) {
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
        checkAddresses(tls);
        checkRoutes(tls, routes);
    }

    private void checkNames() {
        for (Site site : sites) {
            require(siteNames.add(site.name()), "site " + site.name() + " is listed twice");
        }
        for (NodeConfig node : nodes) {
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

    private void checkAddresses(boolean tls) {
        Map<Address, String> owners = new HashMap<>();
        NodeConfig first = nodes.getFirst();
        for (NodeConfig node : nodes) {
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
            require(
                    tls || (route.peer().isLoopback() && route.client().isLoopback()),
                    label + " leaves loopback, so the cluster must use TLS");
        }
    }
}
