package org.shortfall.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.shortfall.cluster.Address;

/** TCP sockets: epoll on Linux, whose timers are finer than a millisecond, and NIO elsewhere. */
public final class Sockets {
    /** Starts the reason for a failed look-up. */
    static final String UNKNOWN_HOST = "unknown host ";

    private static final boolean EPOLL = Epoll.isAvailable();
    private static final int ETHERNET_PACKET_BYTES = 1500;

    private Sockets() {}

    static IoHandlerFactory ioHandlerFactory() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Binds a port, and deals its connections out to the loops in turn. {@code accepted} runs on the one dealt to. */
    public static Channel listen(
            InetSocketAddress address, List<NetworkLoop> loops, BiConsumer<Channel, NetworkLoop> accepted) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops.getFirst().netty())
                .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new Dealer(loops, accepted))
                .childHandler(new ChannelInboundHandlerAdapter())
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UncheckedIOException(
                    "can't listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + describe(bound.cause()),
                    new IOException(bound.cause()));
        }
        return bound.channel();
    }

    /** Calls back on the loop. The host is looked up on another thread, as a name server may be dark too. */
    public static void connect(
            Address address, NetworkLoop loop, int timeoutMs, Consumer<String> failed, Consumer<Channel> connected) {
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolved = address.resolve();
            try {
                loop.execute(() -> connect(resolved, loop, timeoutMs, failed, connected));
            } catch (RejectedExecutionException e) {
                failed.accept("the network loop is closed");
            }
        });
    }

    private static void connect(
            InetSocketAddress address,
            NetworkLoop loop,
            int timeoutMs,
            Consumer<String> failed,
            Consumer<Channel> connected) {
        if (address.isUnresolved()) {
            failed.accept(UNKNOWN_HOST + address.getHostString());
            return;
        }
        new Bootstrap()
                .group(loop.netty())
                .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address)
                .addListener((ChannelFutureListener) result -> {
                    if (result.isSuccess()) {
                        connected.accept(result.channel());
                    } else {
                        failed.accept(describe(result.cause()));
                    }
                });
    }

    /** Closes at once, without waiting for TLS's farewell to pass a link that may be dead. */
    @SuppressWarnings("FutureReturnValueIgnored") // nothing can be done about a failed close
    public static void close(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first == null) {
            channel.close();
        } else {
            first.close();
        }
    }

    /** The path's largest packet, where the socket tells. */
    static int packetBytes(Channel channel) {
        return channel instanceof EpollSocketChannel socket && socket.isActive()
                ? (int) socket.tcpInfo().pmtu()
                : ETHERNET_PACKET_BYTES;
    }

    /** The innermost message, which names the cause. */
    static String describe(Throwable failure) {
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        // The native transport puts its system call and error number before the words that mean something to an
        // operator.
        return cause.getMessage() != null
                ? cause.getMessage().replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "")
                : cause.getClass().getSimpleName();
    }

    private static final class Dealer extends ChannelInboundHandlerAdapter {
        private final List<NetworkLoop> loops;
        private final BiConsumer<Channel, NetworkLoop> accepted;
        private int next;

        Dealer(List<NetworkLoop> loops, BiConsumer<Channel, NetworkLoop> accepted) {
            this.loops = List.copyOf(loops);
            this.accepted = accepted;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object connection) {
            NetworkLoop loop = loops.get(next);
            next = (next + 1) % loops.size();
            // A listener that is added after the registration may run after the first read, which is then lost.
            ChannelPromise registered = new DefaultChannelPromise((Channel) connection, loop.netty());
            registered.addListener((ChannelFutureListener) result -> {
                if (result.isSuccess()) {
                    accepted.accept(result.channel(), loop);
                }
            });
            var _ = loop.netty().register(registered);
        }
    }
}
