package org.shortfall.harness.wan;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.shortfall.cluster.Address;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.Route;
import org.shortfall.cluster.Site;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.InvalidInputException;
import org.shortfall.transport.NetworkLoop;
import org.shortfall.transport.Sockets;

/**
 * Carries the peer and client traffic between a loopback cluster's sites. Start it before the nodes and clients: it
 * routes them through itself in the cluster's configuration. HTTP, and traffic within a site, go direct.
 *
 * <p>A cut is silent: nothing passes, not even a close. Any thread may cut and heal.
 */
public final class WanProxy implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final long UNANSWERED_NS = 200_000_000;

    private record SitePair(String from, String to) {}

    private final ClusterFolder original;
    private final ClusterFolder routed;

    /** One for each shard: a single thread can't carry many shards' packets. */
    private final List<NetworkLoop> loops;

    private final Map<SitePair, Direction> directions = new HashMap<>();

    private WanProxy(ClusterFolder folder, WanProfile profile) {
        ClusterConfig config = folder.config();
        original = folder;
        loops = Stream.generate(() -> new NetworkLoop("wan-proxy"))
                .limit(config.shardCount())
                .toList();
        for (Site from : config.sites()) {
            for (Site to : config.sites()) {
                directions.put(new SitePair(from.name(), to.name()), new Direction(profile.between(from, to)));
            }
        }
        List<Route> routes = new ArrayList<>();
        for (Site from : config.sites()) {
            config.voters().stream()
                    .filter(node -> !node.site().equals(from.name()))
                    .forEach(node -> routes.add(route(from.name(), node)));
        }
        routed = ClusterFolder.save(folder.path(), config.withRoutes(routes));
    }

    public static WanProxy start(ClusterFolder folder, WanProfile profile) {
        if (!folder.config().nodes().getFirst().peerAddress().isLoopback()) {
            throw new InvalidInputException(
                    "the WAN proxy needs a loopback cluster, which " + folder.path() + " is not");
        }
        return new WanProxy(folder, profile);
    }

    /** The cluster's folder, with the routes through this proxy. */
    public ClusterFolder folder() {
        return routed;
    }

    public void cut(String site, String otherSite) {
        cutOneWay(site, otherSite);
        cutOneWay(otherSite, site);
    }

    /** Holds what {@code from} sends to {@code to}. */
    public void cutOneWay(String from, String to) {
        direction(from, to).setCut(true);
    }

    public void heal(String site, String otherSite) {
        direction(site, otherSite).setCut(false);
        direction(otherSite, site).setCut(false);
    }

    /** Cuts a site off from all others. */
    public void darken(String site) {
        original.config().sites().forEach(other -> cut(site, other.name()));
    }

    /** Heals all of a site's links. */
    public void restore(String site) {
        original.config().sites().forEach(other -> heal(site, other.name()));
    }

    public void healAll() {
        directions.values().forEach(direction -> direction.setCut(false));
    }

    /** The bytes delivered so far from one site to another, TLS included. */
    public long carriedBytes(String from, String to) {
        return direction(from, to).carriedBytes();
    }

    /** Closes every connection and takes its routes out of the configuration. */
    @Override
    public void close() {
        loops.forEach(NetworkLoop::close);
        if (Files.isDirectory(original.path())) {
            ClusterFolder.save(original.path(), original.config());
        }
    }

    private Direction direction(String from, String to) {
        Direction direction = directions.get(new SitePair(from, to));
        if (direction == null) {
            throw new InvalidInputException("there is no link between sites '" + from + "' and '" + to + "'");
        }
        return direction;
    }

    private Route route(String fromSite, VoterConfig node) {
        Direction out = direction(fromSite, node.site());
        Direction back = direction(node.site(), fromSite);
        NetworkLoop loop = loops.get(node.shard() - 1);
        return new Route(
                fromSite,
                node.name(),
                relay(node.peerAddress(), out, back, loop),
                node instanceof NodeConfig replica ? relay(replica.clientAddress(), out, back, loop) : null);
    }

    private Address relay(Address target, Direction out, Direction back, NetworkLoop loop) {
        Channel port = Sockets.listen(
                new InetSocketAddress(target.host(), 0),
                List.of(loop),
                (caller, _) -> join(caller, target, out, back, loop));
        return new Address(target.host(), ((InetSocketAddress) port.localAddress()).getPort());
    }

    /** A call made during a cut goes unanswered and then fails, as a connect that times out does. */
    private void join(Channel caller, Address target, Direction out, Direction back, NetworkLoop loop) {
        caller.config().setAutoRead(false);
        if (out.isCut() || back.isCut()) {
            var _ = loop.schedule(() -> Sockets.close(caller), UNANSWERED_NS);
            return;
        }
        Sockets.connect(target, loop, CONNECT_TIMEOUT_MS, _ -> Sockets.close(caller), callee -> {
            for (Channel channel : List.of(caller, callee)) {
                channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(256, 4 << 10, 256 << 10));
            }
            Pipe.lay(caller, callee, out, loop);
            Pipe.lay(callee, caller, back, loop);
        });
    }
}
