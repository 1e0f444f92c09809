package org.shortfall.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.quic.*;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ClientAuth;
import java.util.concurrent.TimeUnit;
import org.shortfall.cluster.*;

/** The peer mesh on QUIC, as far as LinkBench needs it: member 0 dials, once, and opens a bulk and an urgent stream. */
public final class PeerMesh {
    public interface Listener {
        void onMessage(int member, byte[] message);

        void onBulkLost(int member);

        void onWritable(int member);
    }

    private final Channel[][] streams = new Channel[3][2];
    private final Listener listener;

    private PeerMesh(Listener listener) {
        this.listener = listener;
    }

    public static PeerMesh start(ClusterFolder folder, NodeConfig self, NetworkLoop loop, Listener listener) {
        PeerMesh mesh = new PeerMesh(listener);
        if (folder.config().memberNumber(self) == 0) {
            var _ = loop.schedule(() -> { mesh.dial(folder, self, loop, 1); mesh.dial(folder, self, loop, 2); }, 1_000_000_000);
        } else {
            mesh.listen(folder, self, loop);
        }
        return mesh;
    }

    public boolean sendBulk(int member, byte[] message) {
        return send(streams[member][0], message);
    }

    public void sendUrgent(int member, byte[] message) {
        send(streams[member][1], message);
    }

    private static boolean send(Channel stream, byte[] message) {
        if (stream == null) {
            return false;
        }
        stream.writeAndFlush(Frames.of(stream, message));
        return true;
    }

    private void listen(ClusterFolder folder, NodeConfig self, NetworkLoop loop) {
        QuicSslContext tls = QuicSslContextBuilder.forServer(folder.privateKey(self).toFile(), null, folder.certificate(self).toFile())
                .trustManager(folder.caCertificate().toFile()).clientAuth(ClientAuth.REQUIRE).applicationProtocols("shortfall").build();
        socket(loop, tuned(new QuicServerCodecBuilder()).sslContext(tls).handler(new Shared()).streamHandler(streamsOf(0)).build())
                .bind(self.peerPort());
    }

    private void dial(ClusterFolder folder, NodeConfig self, NetworkLoop loop, int member) {
        NodeConfig peer = folder.config().members(self.shard()).get(member);
        QuicSslContext tls = QuicSslContextBuilder.forClient().keyManager(folder.privateKey(self).toFile(), null, folder.certificate(self).toFile())
                .trustManager(folder.caCertificate().toFile()).applicationProtocols("shortfall").build();
        socket(loop, tuned(new QuicClientCodecBuilder()).sslEngineProvider(quic -> tls.newEngine(quic.alloc(), ClusterFolder.certifiedName(peer), peer.peerPort())).build())
                .bind(0).addListener((ChannelFutureListener) bound -> QuicChannel.newBootstrap(bound.channel())
                        .handler(new Shared()).remoteAddress(peer.peerAddress().resolve()).connect().addListener(connected -> {
                            QuicChannel quic = (QuicChannel) connected.get();
                            quic.createStream(QuicStreamType.BIDIRECTIONAL, streamsOf(member));
                            quic.createStream(QuicStreamType.BIDIRECTIONAL, streamsOf(member));
                        }));
    }

    private static <B extends QuicCodecBuilder<B>> B tuned(B builder) {
        return builder.maxIdleTimeout(30, TimeUnit.SECONDS).initialMaxData(128 << 20).initialMaxStreamsBidirectional(2)
                .initialMaxStreamDataBidirectionalLocal(64 << 20).initialMaxStreamDataBidirectionalRemote(64 << 20)
                .maxSendUdpPayloadSize(1450).maxRecvUdpPayloadSize(1450).maxAckDelay(1, TimeUnit.MILLISECONDS)
                .congestionControlAlgorithm(QuicCongestionControlAlgorithm.valueOf(System.getProperty("congestion", "BBR")));
    }

    private static Bootstrap socket(NetworkLoop loop, ChannelHandler codec) {
        return new Bootstrap().group(loop.netty()).channel(EpollDatagramChannel.class)
                .option(ChannelOption.SO_RCVBUF, 4 << 20).option(ChannelOption.SO_SNDBUF, 4 << 20).handler(codec);
    }

    private ChannelHandler streamsOf(int member) {
        return new ChannelInitializer<QuicStreamChannel>() {
            @Override
            protected void initChannel(QuicStreamChannel stream) {
                int kind = (int) (stream.streamId() / 4);
                streams[member][kind] = stream;
                stream.updatePriority(new QuicStreamPriority(1 - kind, false));
                stream.pipeline().addLast(new FlushConsolidationHandler(256, true), new LengthFieldBasedFrameDecoder(Frames.MAX_MESSAGE_BYTES, 0, 4, 0, 4),
                        new SimpleChannelInboundHandler<ByteBuf>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                                listener.onMessage(member, ByteBufUtil.getBytes(frame));
                            }
                        });
            }
        };
    }

    @ChannelHandler.Sharable
    private static final class Shared extends ChannelInboundHandlerAdapter {}
}
