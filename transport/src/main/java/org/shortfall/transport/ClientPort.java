package org.shortfall.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.ProtocolException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's port for clients. It admits any client of this cluster; tokens are checked in the messages. */
public final class ClientPort implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClientPort.class);

    /** The ports that are open in this process. Tests run several nodes and clusters in one. */
    private static final Set<ClientPort> OPEN = ConcurrentHashMap.newKeySet();

    private final List<NetworkLoop> loops;
    private final Set<MemoryConnection> inMemory = new HashSet<>();
    private int nextLoop;
    private final ClusterConfig config;
    private final NodeConfig node;
    private final Tls tls;
    private final Function<Connection, Connection.Listener> listeners;
    private final ConnectionRoom room = new ConnectionRoom();
    private final CallerMemory memory = CallerMemory.ofHeap();
    private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);

    private ClientPort(
            ClusterFolder folder,
            NodeConfig node,
            List<NetworkLoop> loops,
            Function<Connection, Connection.Listener> listeners) {
        this.config = folder.config();
        this.node = node;
        this.loops = loops;
        this.tls = Tls.forClientPort(folder, node);
        this.listeners = listeners;
    }

    /** Connections take the loops in turn, and {@code listeners} runs on each one's loop. Don't call this on a loop. */
    public static ClientPort listen(
            ClusterFolder folder,
            NodeConfig node,
            List<NetworkLoop> loops,
            Function<Connection, Connection.Listener> listeners) {
        ClientPort port = new ClientPort(folder, node, loops, listeners);
        port.channels.add(Sockets.listen(node.listenAddress(node.clientPort()).resolve(), loops, port::accept));
        OPEN.add(port);
        return port;
    }

    /** Connects to the node if it runs in this process, and returns the caller's end, which is yet to be opened. */
    static Optional<MemoryConnection> connectInMemory(ClusterConfig cluster, NodeConfig node, NetworkLoop loop) {
        return OPEN.stream()
                .filter(port -> port.config.id().equals(cluster.id()) && port.node.equals(node))
                .findAny()
                .map(port -> port.accept(loop));
    }

    private synchronized @Nullable MemoryConnection accept(NetworkLoop callersLoop) {
        if (!OPEN.contains(this)) {
            return null;
        }
        nextLoop = (nextLoop + 1) % loops.size();
        MemoryConnection own = new MemoryConnection(loops.get(nextLoop), callersLoop);
        inMemory.removeIf(each -> !each.isOpen());
        inMemory.add(own);
        own.open(listeners, () -> {});
        return own.otherEnd();
    }

    private synchronized void closeInMemory() {
        OPEN.remove(this);
        inMemory.forEach(Connection::close);
    }

    /** Closes the port and its connections, and waits for that. Don't call this on a loop. */
    @Override
    public void close() {
        closeInMemory();
        for (Channel channel : List.copyOf(channels)) {
            Sockets.close(channel);
            channel.closeFuture().awaitUninterruptibly();
        }
        channels.close().addListener(_ -> LOG.debug("Closed the client port of {}", node.name()));
    }

    private void accept(Channel channel, NetworkLoop loop) {
        if (!room.admit(channel)) {
            return;
        }
        channels.add(channel);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        tls.secureAccepted(channel);
        Handshake.await(
                channel,
                hello -> admit(channel, loop, hello),
                reason -> LOG.debug("Turned away {}: {}", channel.remoteAddress(), reason));
    }

    private void admit(Channel channel, NetworkLoop loop, Hello hello) throws ProtocolException {
        hello.requireAddressedTo(config.id(), node.shard(), config.memberNumber(node));
        if (hello.from() != Hello.CLIENT) {
            throw new ProtocolException("this is the client port of " + node.name() + ", not its peer port");
        }
        Handshake.greet(channel, hello.reply(0));
        SocketConnection.open(
                channel,
                loop,
                hello.lane() == Hello.PROVES_ONLY_HOST ? Connection.Credential.NONE : tls.credentialOf(channel, config),
                tls.isFromHostOf(node, channel),
                memory,
                listeners);
    }
}
