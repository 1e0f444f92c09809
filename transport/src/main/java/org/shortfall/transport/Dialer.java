package org.shortfall.transport;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.Address;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;

/** Opens a client's connections to nodes. */
public final class Dialer {
    /** TCP would resend a lost first packet only after a second; by then the caller does better to dial again. */
    private static final int CONNECT_TIMEOUT_MS = 1000;

    private final ClusterConfig config;
    private final String site;
    private final Tls tls;
    private final @Nullable NodeConfig self;

    /** By the name of the node that is dialled. */
    private final Map<String, Tls> ofOwnHost;

    /** For a client at the given site. */
    public Dialer(ClusterFolder folder, String site) {
        this(folder, site, null);
    }

    /** The same, showing the certificate of {@code self} if that is a node. */
    public Dialer(ClusterFolder folder, String site, @Nullable NodeConfig self) {
        this(folder, site, self, Map.of());
    }

    private Dialer(ClusterFolder folder, String site, @Nullable NodeConfig self, Map<String, Tls> ofOwnHost) {
        this.ofOwnHost = ofOwnHost;
        this.config = folder.config();
        this.self = self;
        this.site = config.site(site).name();
        this.tls = self == null ? Tls.forClient(folder) : Tls.forDialingPeer(folder, self);
    }

    /** For a client with the admin token. A node whose key is in the folder is shown that key, to prove that the call is from its host. */
    public static Dialer ofAdministrator(ClusterFolder folder, String site) {
        Map<String, Tls> ofOwnHost = new HashMap<>();
        for (NodeConfig node : folder.config().nodes()) {
            Tls.forProvingHost(folder, node).ifPresent(tls -> ofOwnHost.put(node.name(), tls));
        }
        return new Dialer(folder, site, null, ofOwnHost);
    }

    /**
     * Completes on the loop, after {@code listeners} has run there, or fails with an {@link IOException} that names the
     * node and the cause. If the result is cancelled or timed out first, the socket is closed.
     */
    public CompletableFuture<Connection> dial(
            NodeConfig node, NetworkLoop loop, Function<Connection, Connection.Listener> listeners) {
        Address address = config.clientAddress(site, node);
        CompletableFuture<Connection> result = new CompletableFuture<>();
        Optional<MemoryConnection> own =
                node.equals(self) ? ClientPort.connectInMemory(config, node, loop) : Optional.empty();
        if (own.isPresent()) {
            own.get().open(listeners, () -> {
                if (!result.complete(own.get())) {
                    own.get().close();
                }
            });
            return result;
        }
        Consumer<String> failed = reason -> result.completeExceptionally(
                new IOException("can't reach " + node.name() + " at " + address + ": " + reason));
        Sockets.connect(address, loop, CONNECT_TIMEOUT_MS, failed, channel -> {
            var _ = result.exceptionally(_ -> {
                Sockets.close(channel);
                return null;
            });
            ofOwnHost.getOrDefault(node.name(), tls).secureDialed(channel, node);
            Handshake.await(
                    channel,
                    _ -> {
                        Frames.trust(channel);
                        result.complete(SocketConnection.open(
                                channel, loop, Connection.Credential.NONE, false, null, listeners));
                    },
                    failed);
            int lane = ofOwnHost.containsKey(node.name()) ? Hello.PROVES_ONLY_HOST : 0;
            Handshake.greet(
                    channel, new Hello(config.id(), node.shard(), Hello.CLIENT, config.memberNumber(node), lane, 0, 0));
        });
        return result;
    }
}
