package org.shortfall.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's links to the other two members of its shard, which are named by member number. Call it only on its loop,
 * but for {@link #start} and {@link #close}. The listener runs there too, and never inside a send.
 */
public final class PeerMesh implements AutoCloseable {
    public static final int MAX_BULK_BYTES = Frames.MAX_MESSAGE_BYTES;
    public static final int MAX_URGENT_BYTES = 60_000;

    private static final Logger LOG = LoggerFactory.getLogger(PeerMesh.class);
    private static final int BULK = 0;
    private static final int URGENT = 1;
    private static final long TICK_NS = 100_000_000;
    private static final long SILENCE_NS = 2_000_000_000;

    public interface Listener {
        /** A message from either channel. The listener may keep the array. */
        void onMessage(int member, byte[] message);

        /** The bulk channel broke, so the latest messages in either direction may be lost. */
        void onBulkLost(int member);

        /** The bulk channel has connected, or has room again after refusing a message. */
        void onWritable(int member);
    }

    private final ClusterConfig config;
    private final NodeConfig self;
    private final int selfNumber;
    private final NetworkLoop loop;
    private final Listener listener;
    private final Tls accepting;
    private final Tls dialing;
    private final List<Socket> sockets = new ArrayList<>();
    private final Channel port;
    private final Future<?> ticker;

    private PeerMesh(ClusterFolder folder, NodeConfig self, NetworkLoop loop, Listener listener) {
        this.config = folder.config();
        this.self = self;
        this.selfNumber = config.memberNumber(self);
        this.loop = loop;
        this.listener = listener;
        accepting = Tls.forPeerPort(folder, self);
        dialing = Tls.forDialingPeer(folder, self);
        for (int member = 0; member < ClusterConfig.REPLICAS; member++) {
            sockets.add(new Socket(member, BULK));
            sockets.add(new Socket(member, URGENT));
        }
        port = Sockets.listen(
                self.listenAddress(self.peerPort()).resolve(), List.of(loop), (channel, _) -> accept(channel));
        ticker = loop.every(TICK_NS, () -> sockets.forEach(Socket::tick));
    }

    /** Binds the peer port and starts dialing. Don't call this on the loop; the listener may run before it returns. */
    public static PeerMesh start(ClusterFolder folder, NodeConfig self, NetworkLoop loop, Listener listener) {
        return new PeerMesh(folder, self, loop, listener);
    }

    /**
     * Sends in order. The array must not change afterwards.
     *
     * @return false, having sent nothing, if the channel is down or full; {@link Listener#onWritable} follows
     */
    public boolean sendBulk(int member, byte[] message) {
        Frames.checkSize(message, MAX_BULK_BYTES);
        return sockets.get(2 * member + BULK).send(message);
    }

    /** Sends ahead of bulk messages, in no set order. The message is dropped if the channel is down or full. */
    public void sendUrgent(int member, byte[] message) {
        Frames.checkSize(message, MAX_URGENT_BYTES);
        sockets.get(2 * member + URGENT).send(message);
    }

    public boolean isConnected(int member) {
        return sockets.get(2 * member + BULK).channel != null;
    }

    @Override
    public void close() {
        loop.await(() -> {
            ticker.cancel(false);
            Sockets.close(port);
            sockets.forEach(Socket::drop);
        });
    }

    private void accept(Channel channel) {
        accepting.secureAccepted(channel);
        Handshake.await(channel, hello -> admit(channel, hello), reason -> LOG.debug("Turned away: {}", reason));
    }

    private void admit(Channel channel, Hello hello) throws ProtocolException {
        hello.requireAddressedTo(config.id(), self.shard(), selfNumber);
        if (hello.from() < 0
                || hello.from() >= selfNumber
                || !accepting.vouchesFor(channel, config.members(self.shard()).get(hello.from()))) {
            throw new ProtocolException("the caller is not a peer of " + self.name());
        }
        Handshake.greet(channel, hello.reply(0));
        sockets.get(2 * hello.from() + (hello.lane() & 1)).adopt(channel);
    }

    /** One TCP connection, dialed by the member with the lower number. An empty frame keeps it alive. */
    private final class Socket {
        private final int member;
        private final int kind;
        private @Nullable Channel channel;
        private boolean dialed;
        private long heardNs;

        Socket(int member, int kind) {
            this.member = member;
            this.kind = kind;
        }

        boolean send(byte[] message) {
            if (channel == null || !channel.isWritable()) {
                return false;
            }
            var _ = channel.writeAndFlush(Frames.of(channel, message));
            return true;
        }

        void tick() {
            if (System.nanoTime() - heardNs > SILENCE_NS) {
                drop();
            }
            send(new byte[0]);
            if (channel == null && !dialed && member > selfNumber) {
                dial();
            }
        }

        private void dial() {
            dialed = true;
            NodeConfig peer = config.members(self.shard()).get(member);
            Sockets.connect(config.peerAddress(self.site(), peer), loop, 300, _ -> dialed = false, fresh -> {
                dialing.secureDialed(fresh, peer);
                Handshake.await(fresh, _ -> adopt(fresh), _ -> dialed = false);
                Handshake.greet(fresh, new Hello(config.id(), self.shard(), selfNumber, member, kind, 0, 0));
            });
        }

        void drop() {
            Channel old = channel;
            channel = null;
            if (old != null) {
                Sockets.close(old);
                if (kind == BULK) {
                    listener.onBulkLost(member);
                }
            }
        }

        void adopt(Channel fresh) {
            drop();
            dialed = false;
            channel = fresh;
            heardNs = System.nanoTime();
            fresh.config().setWriteBufferWaterMark(new WriteBufferWaterMark(8 << 20, 16 << 20));
            fresh.pipeline().addFirst(new FlushConsolidationHandler(256, true)).addLast(new Inbound());
            announceRoom();
        }

        private void announceRoom() {
            if (kind == BULK && channel != null && channel.isWritable()) {
                loop.execute(() -> listener.onWritable(member));
            }
        }

        private final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                heardNs = System.nanoTime();
                if (frame.isReadable() && context.channel().equals(channel)) {
                    NetworkLoop.runGuarded(() -> listener.onMessage(member, ByteBufUtil.getBytes(frame)));
                }
            }

            @Override
            public void channelWritabilityChanged(ChannelHandlerContext context) {
                announceRoom();
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                Sockets.close(context.channel());
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                if (context.channel().equals(channel)) {
                    drop();
                }
            }
        }
    }
}
