package org.shortfall.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.shortfall.transport.NetworkLoop;
import org.shortfall.transport.Sockets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.Responder;

/** A FIX connection's socket. Its subclass takes the messages. It stops reading while its session has no room for more. */
abstract class FixChannel extends SimpleChannelInboundHandler<ByteBuf>
        implements FixConnection, Responder, Framer.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(FixChannel.class);

    /** Replies that a counterparty leaves unread, before it is disconnected. */
    private static final int MOST_UNSENT_MESSAGES = 10_000;

    private static final long ROOM_POLL_NS = Duration.ofMillis(1).toNanos();

    private final Channel channel;
    private final NetworkLoop loop;
    private final String remoteAddress;
    private final Framer framer = new Framer(this);
    private volatile @Nullable EngineThread engine;
    private volatile boolean isClosed;

    /** The loop's own. */
    private int unsent;

    FixChannel(Channel channel, NetworkLoop loop) {
        this.channel = channel;
        this.loop = loop;
        remoteAddress = String.valueOf(channel.remoteAddress());
    }

    /** On the loop, before the first read. */
    final void start(@Nullable SSLEngine tls) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        if (tls != null) {
            channel.pipeline().addLast(new SslHandler(tls, Thread::startVirtualThread));
        }
        channel.pipeline().addLast(this);
    }

    /** Its session is known now. */
    final void attach(EngineThread ofSession) {
        engine = ofSession;
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        framer.take(bytes);
        if (channel.config().isAutoRead()) {
            readWhileThereIsRoom();
        }
    }

    private void readWhileThereIsRoom() {
        EngineThread attached = engine;
        boolean hasRoom = attached == null || attached.hasRoom();
        channel.config().setAutoRead(hasRoom);
        if (!hasRoom && isOpen()) {
            loop.after(ROOM_POLL_NS, this::readWhileThereIsRoom);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        isClosed = true;
        EngineThread attached = engine;
        if (attached != null) {
            attached.onClosed(this);
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (isOpen()) {
            // Netty's message for bytes that are not TLS quotes them in hex, and they may be a Logon with its password.
            Object reason = cause.getCause() instanceof NotSslRecordException ? "it does not use TLS" : cause;
            LOG.warn("Closing the FIX connection with {}: {}", remoteAddress, SessionLog.printable(reason.toString()));
            close();
        }
    }

    @Override
    public final boolean isOpen() {
        return !isClosed;
    }

    @Override
    public final void pass(String message) {
        if (isOpen()) {
            requireNonNull(engine).take(this, message);
        }
    }

    @Override
    public final boolean send(String message) {
        if (isOpen()) {
            inTurn(() -> write(message));
        }
        return isOpen();
    }

    private void write(String message) {
        if (++unsent > MOST_UNSENT_MESSAGES && isOpen()) {
            LOG.warn("Closing the FIX connection with {}: it does not read its messages", remoteAddress);
            close();
        }
        channel.writeAndFlush(Unpooled.wrappedBuffer(message.getBytes(ISO_8859_1)))
                .addListener(_ -> unsent--);
    }

    @Override
    public final void disconnect() {
        closeOnceWritten();
        inTurn(() -> loop.after(Link.LAST_WRITE_PATIENCE.toNanos(), this::close));
    }

    @Override
    public final void closeOnceWritten() {
        inTurn(() -> channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
    }

    @Override
    public final void close() {
        isClosed = true;
        inTurn(() -> Sockets.close(channel));
    }

    @Override
    public final String getRemoteAddress() {
        return remoteAddress;
    }

    /** The task is queued even on the loop itself, or its message would pass those with lower numbers that other threads have queued. */
    private void inTurn(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException _) {
            // The node is stopping, and the connection has closed with its loop.
        }
    }
}
