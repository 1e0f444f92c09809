package org.shortfall.cluster;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.SessionDeclarations;

/**
 * What every node and client of a cluster agrees on. It holds no secret. Shards are counted from 1.
 *
 * @param tls whether every port speaks TLS; only a loopback cluster may go without
 * @param witnesses none, or two for each node, which gives each shard nine voters
 * @param historyMib how much journal and snapshots each node keeps, if not the default
 * @param feedClockErrorMs how wrong a feed's clock may be, if not the default
 */
public record ClusterConfig(
        UUID id,
        boolean tls,
        List<Site> sites,
        List<NodeConfig> nodes,
        List<WitnessConfig> witnesses,
        List<Route> routes,
        @Nullable Integer historyMib,
        @Nullable Integer feedClockErrorMs,
        @Nullable Archive archive,
        SlotTable slots,
        List<FixSession> fixSessions) {

    public static final int REPLICAS = 3;

    public ClusterConfig {
        Checks.require(id != null, "the cluster has no id");
        Checks.require(slots != null, "the cluster has no slot table");
        Checks.require(historyMib == null || historyMib >= 0, "history_mib is negative");
        if (feedClockErrorMs != null) {
            Limits.whole("feed_clock_error_ms", feedClockErrorMs, 0, Limits.FRESH_MS / 2);
        }
        sites = sites == null ? List.of() : List.copyOf(sites);
        nodes = nodes == null ? List.of() : List.copyOf(nodes);
        witnesses = witnesses == null ? List.of() : List.copyOf(witnesses);
        routes = routes == null ? List.of() : List.copyOf(routes);
        fixSessions = fixSessions == null ? List.of() : List.copyOf(fixSessions);
        FixSession.requireDistinct(fixSessions);
        for (FixSession session : fixSessions) {
            session.requireDialersAmong(nodes);
        }
        new TopologyRules(sites, nodes, witnesses).check(tls, routes, slots);
    }

    /** Three members for each shard. */
    public ClusterConfig(
            UUID id,
            boolean tls,
            List<Site> sites,
            List<NodeConfig> nodes,
            List<Route> routes,
            @Nullable Integer historyMib,
            @Nullable Integer feedClockErrorMs,
            @Nullable Archive archive,
            SlotTable slots,
            List<FixSession> fixSessions) {
        this(id, tls, sites, nodes, List.of(), routes, historyMib, feedClockErrorMs, archive, slots, fixSessions);
    }

    /** It counts toward every age, and a tick dated further ahead is refused. */
    public long feedClockErrorNs() {
        return feedClockErrorMs == null
                ? Limits.DEFAULT_FEED_CLOCK_ERROR_NS
                : TimeUnit.MILLISECONDS.toNanos(feedClockErrorMs);
    }

    public int shardCount() {
        return nodes.size() / REPLICAS;
    }

    public int shardOf(String account) {
        return slots.shardOf(account);
    }

    public Site site(String name) {
        return sites.stream()
                .filter(site -> site.name().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        unknown("site", name, sites.stream().map(Site::name).toList()));
    }

    public NodeConfig node(String name) {
        Checks.require(
                witnesses.stream().noneMatch(witness -> witness.name().equals(name)),
                name + " is a witness, which has no accounts and no clients; name the node at its site");
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> unknown(
                        "node", name, nodes.stream().map(NodeConfig::name).toList()));
    }

    /** A shard's three nodes in the order of {@link #sites}. A node's index here is its member number. */
    public List<NodeConfig> members(int shard) {
        Checks.require(shard >= 1 && shard <= shardCount(), "there is no shard " + shard);
        return nodes.stream()
                .filter(node -> node.shard() == shard)
                .sorted(Comparator.comparingInt(node -> sites.indexOf(site(node.site()))))
                .toList();
    }

    public boolean hasWitnesses() {
        return !witnesses.isEmpty();
    }

    /** Every node, and then every witness. */
    public List<VoterConfig> voters() {
        return Stream.<VoterConfig>concat(nodes.stream(), witnesses.stream()).toList();
    }

    public VoterConfig voter(String name) {
        return voters().stream()
                .filter(voter -> voter.name().equals(name))
                .findFirst()
                .orElseThrow(() -> unknown(
                        "node", name, voters().stream().map(VoterConfig::name).toList()));
    }

    /** A shard's {@link #members}, then the first witness of each by name, and then the second. */
    public List<VoterConfig> voters(int shard) {
        List<VoterConfig> voters = new ArrayList<>(members(shard));
        for (int place = 0; hasWitnesses() && place < WitnessConfig.PER_SITE; place++) {
            for (NodeConfig node : members(shard)) {
                voters.add(witnessesOf(node).get(place));
            }
        }
        return voters;
    }

    /** Those of its shard at its site, by name. */
    public List<WitnessConfig> witnessesOf(NodeConfig node) {
        return witnesses.stream()
                .filter(witness ->
                        witness.shard() == node.shard() && witness.site().equals(node.site()))
                .sorted(Comparator.comparing(WitnessConfig::name))
                .toList();
    }

    /** Its index among its shard's {@link #voters(int)}: 0 to 2 for a node. */
    public int memberNumber(VoterConfig voter) {
        return voters(voter.shard()).indexOf(voter);
    }

    /** The id by which a shard's voters know each other. Its low half depends on the witnesses, so voters with different lists never talk. */
    public UUID peersId(int shard) {
        if (!hasWitnesses()) {
            return id;
        }
        String names = voters(shard).stream().map(VoterConfig::name).collect(Collectors.joining(" "));
        long hash =
                UUID.nameUUIDFromBytes(names.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
        return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits() ^ hash);
    }

    public boolean isPreferredLeader(NodeConfig node) {
        return site(node.site()).preferred();
    }

    /** The address by which a node at the given site reaches the peer port of {@code node}. */
    public Address peerAddress(String fromSite, VoterConfig node) {
        return route(fromSite, node).map(Route::peer).orElseGet(node::peerAddress);
    }

    /** The address by which a client at the given site reaches the client port of {@code node}. */
    public Address clientAddress(String fromSite, NodeConfig node) {
        return route(fromSite, node).map(Route::client).orElseGet(node::clientAddress);
    }

    /** The base URL of the node's HTTP gateway, with no trailing slash. */
    public String url(NodeConfig node) {
        return (tls ? "https://" : "http://") + node.httpAddress();
    }

    public ClusterConfig withRoutes(List<Route> newRoutes) {
        return new ClusterConfig(
                id, tls, sites, nodes, witnesses, newRoutes, historyMib, feedClockErrorMs, archive, slots, fixSessions);
    }

    /** For talking to named nodes that still have the last slot table. It says nothing true about where accounts are. */
    public ClusterConfig asOfLastVersion() {
        int version = slots.version() - 1;
        SlotTable last = new SlotTable(version, slots.shards(), version == 1 ? List.of() : slots.parents());
        return new ClusterConfig(
                id, tls, sites, nodes, witnesses, routes, historyMib, feedClockErrorMs, archive, last, fixSessions);
    }

    /** The same cluster with more shards, whose nodes these are, and the slot table that forks them. */
    public ClusterConfig withShards(
            List<NodeConfig> added, List<WitnessConfig> theirWitnesses, List<Route> routesToThem) {
        return new ClusterConfig(
                id,
                tls,
                sites,
                Stream.concat(nodes.stream(), added.stream()).toList(),
                Stream.concat(witnesses.stream(), theirWitnesses.stream()).toList(),
                Stream.concat(routes.stream(), routesToThem.stream()).toList(),
                historyMib,
                feedClockErrorMs,
                archive,
                slots.grownTo(shardCount() + added.size() / REPLICAS),
                fixSessions);
    }

    public ClusterConfig withWitnesses(List<WitnessConfig> all, List<Route> routesToThem) {
        List<Route> allRoutes =
                Stream.concat(routes.stream(), routesToThem.stream()).toList();
        return new ClusterConfig(
                id, tls, sites, nodes, all, allRoutes, historyMib, feedClockErrorMs, archive, slots, fixSessions);
    }

    public SessionDeclarations sessionDeclarations() {
        return new SessionDeclarations(
                fixSessions.stream().map(FixSession::declaration).toList());
    }

    public ClusterConfig withFixSession(FixSession session) {
        List<FixSession> more =
                Stream.concat(fixSessions.stream(), Stream.of(session)).toList();
        return new ClusterConfig(
                id, tls, sites, nodes, witnesses, routes, historyMib, feedClockErrorMs, archive, slots, more);
    }

    private Optional<Route> route(String fromSite, VoterConfig node) {
        return routes.stream()
                .filter(route -> route.from().equals(fromSite) && route.to().equals(node.name()))
                .findFirst();
    }

    private static InvalidInputException unknown(String kind, String name, List<String> known) {
        return new InvalidInputException(
                "there is no " + kind + " '" + name + "'; the cluster has " + String.join(", ", known));
    }
}
