package org.shortfall.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection over TCP. */
final class SocketConnection implements Connection {

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 << 10, 1 << 20);
    private static final int MAX_UNSENT_BYTES = 64 << 20;
    private static final int MAX_WRITES_PER_FLUSH = 256;
    /** The objects that queue a message. */
    private static final int UNSENT_OVERHEAD_BYTES = 256;

    /** Calls that were in flight at the close have all ended by then. */
    private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(15);

    private static final String CLOSED_BY_OTHER_END = "closed by the other end";

    private final Channel channel;
    private final NetworkLoop loop;
    private final AtomicReference<String> closeReason = new AtomicReference<>(CLOSED_BY_OTHER_END);

    private final CallerMemory.@Nullable Share share;

    private final Credential credential;
    private final boolean isFromThisHost;

    private SocketConnection(
            Channel channel,
            NetworkLoop loop,
            Credential credential,
            boolean isFromThisHost,
            @Nullable CallerMemory memory) {
        this.isFromThisHost = isFromThisHost;
        this.credential = credential;
        this.channel = channel;
        this.loop = loop;
        share = memory == null ? null : memory.open(this::cutOff);
    }

    /** @param memory null at the end that dialed */
    static Connection open(
            Channel channel,
            NetworkLoop loop,
            Credential credential,
            boolean isFromThisHost,
            @Nullable CallerMemory memory,
            Function<Connection, Listener> listeners) {
        SocketConnection connection = new SocketConnection(channel, loop, credential, isFromThisHost, memory);
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel.pipeline().addFirst(new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true));
        channel.pipeline().addLast(connection.new Inbound(listeners.apply(connection)));
        return connection;
    }

    /**
     * Queues a copy of the message; one turn of the loop is flushed together. Stop while not {@link #isWritable}: at
     * 64 MiB unsent the connection closes. A closed connection drops the message.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // a failed write closes the channel, which the listener hears
    @Override
    public void send(byte[] message) {
        Frames.checkSize(message.length, MAX_MESSAGE_BYTES);
        if (!channel.isActive()) {
            return;
        }
        if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            abort("the other end has stopped reading");
        } else if (share == null) {
            channel.writeAndFlush(Frames.of(channel, message));
        } else {
            long bytes = (long) message.length + UNSENT_OVERHEAD_BYTES;
            if (hold(bytes)) {
                channel.writeAndFlush(Frames.of(channel, message)).addListener(_ -> release(bytes));
            }
        }
    }

    @Override
    public void trust(String caller) {
        Frames.trust(channel);
        if (share != null) {
            share.belongTo(caller);
        }
    }

    @Override
    public boolean hold(long bytes) {
        if (share == null || share.hold(bytes)) {
            return true;
        }
        release(bytes);
        return false;
    }

    @Override
    public void release(long bytes) {
        if (share != null) {
            var _ = share.hold(-bytes);
        }
    }

    @Override
    public boolean isMemoryScarce() {
        return share != null && share.isScarce();
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public boolean isOpen() {
        return channel.isActive();
    }

    @Override
    public void whenClosed(Runnable task) {
        channel.closeFuture().addListener(_ -> task.run());
    }

    @Override
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    @Override
    public NetworkLoop loop() {
        return loop;
    }

    @Override
    public Credential credential() {
        return credential;
    }

    @Override
    public boolean isFromThisHost() {
        return isFromThisHost;
    }

    @Override
    public String remoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }

    /** Closes, after sending as much of what is queued as the socket takes. */
    @SuppressWarnings("FutureReturnValueIgnored") // the listener hears of the close
    @Override
    public void close() {
        closeReason.compareAndSet(CLOSED_BY_OTHER_END, "closed by this end");
        channel.close();
    }

    private void cutOff() {
        LOG.warn(
                "Closing the connection with {}, which holds most of the memory that callers may have",
                remoteAddress());
        abort("callers hold too much of this node's memory");
    }

    private void abort(String reason) {
        closeReason.compareAndSet(CLOSED_BY_OTHER_END, reason);
        Sockets.close(channel);
    }

    private final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
        private final Listener listener;
        private int unfinishedBytes;

        Inbound(Listener listener) {
            this.listener = listener;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            if (!CLOSED_BY_OTHER_END.equals(closeReason.get())) {
                return;
            }
            try {
                listener.onMessage(ByteBufUtil.getBytes(frame));
            } catch (InvalidInputException e) {
                abort(Sockets.describe(e));
            } catch (RuntimeException e) {
                LOG.warn("Closing the connection with {}, whose message could not be handled", remoteAddress(), e);
                abort(Sockets.describe(e));
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (CLOSED_BY_OTHER_END.equals(closeReason.get())) {
                listener.onBytes();
                countUnfinished(share == null ? 0 : Frames.unfinishedBytes(channel));
            }
        }

        private void countUnfinished(int bytes) {
            if (bytes != unfinishedBytes) {
                release(unfinishedBytes);
                unfinishedBytes = hold(bytes) ? bytes : 0;
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (channel.isWritable()) {
                // The listener is called from a task of its own, because Netty may report this from inside a send.
                loop.execute(() -> {
                    if (channel.isWritable()) {
                        listener.onWritable();
                    }
                });
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            abort(Sockets.describe(cause));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            NetworkLoop.runGuarded(() -> listener.onClosed(String.valueOf(closeReason.get())));
            countUnfinished(0);
            if (share != null) {
                share.onClosed();
                loop.after(LINGER_NS, share::end);
            }
        }
    }
}
