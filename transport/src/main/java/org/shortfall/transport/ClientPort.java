package org.shortfall.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.ProtocolException;
import java.util.List;
import java.util.function.Function;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's port for clients. It admits any client of this cluster; tokens are checked in the messages. */
public final class ClientPort implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClientPort.class);

    private final ClusterConfig config;
    private final NodeConfig node;
    private final Tls tls;
    private final Function<Connection, Connection.Listener> listeners;
    private final ConnectionRoom room = new ConnectionRoom();
    private final CallerMemory memory = CallerMemory.ofHeap();
    private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);

    private ClientPort(ClusterFolder folder, NodeConfig node, Function<Connection, Connection.Listener> listeners) {
        this.config = folder.config();
        this.node = node;
        this.tls = Tls.forClientPort(folder, node);
        this.listeners = listeners;
    }

    /** Connections take the loops in turn, and {@code listeners} runs on each one's loop. Don't call this on a loop. */
    public static ClientPort listen(
            ClusterFolder folder,
            NodeConfig node,
            List<NetworkLoop> loops,
            Function<Connection, Connection.Listener> listeners) {
        ClientPort port = new ClientPort(folder, node, listeners);
        port.channels.add(Sockets.listen(node.listenAddress(node.clientPort()).resolve(), loops, port::accept));
        return port;
    }

    /** Closes the port and its connections, and waits for that. Don't call this on a loop. */
    @Override
    public void close() {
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
        Connection.open(channel, loop, tls.credentialOf(channel), memory, listeners);
    }
}
