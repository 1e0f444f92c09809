package org.shortfall.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.shortfall.model.InvalidInputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Messages in order between a client and a node. Any thread may call it; its listener runs on its loop. */
public final class Connection {
    public static final int MAX_MESSAGE_BYTES = Frames.MAX_MESSAGE_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 << 10, 1 << 20);
    private static final int MAX_UNSENT_BYTES = 64 << 20;
    private static final int MAX_WRITES_PER_FLUSH = 256;
    private static final String CLOSED_BY_OTHER_END = "closed by the other end";

    public interface Listener {
        /** The listener may keep the array. If it throws, the connection closes with that reason. */
        void onMessage(byte[] message);

        /** Bytes have come, which on a slow link may be only part of a message. */
        default void onBytes() {}

        /** {@link #isWritable} has turned true again. */
        default void onWritable() {}

        /** Called once, and last. */
        void onClosed(String reason);
    }

    private final Channel channel;
    private final NetworkLoop loop;
    private final AtomicReference<String> closeReason = new AtomicReference<>(CLOSED_BY_OTHER_END);

    private Connection(Channel channel, NetworkLoop loop) {
        this.channel = channel;
        this.loop = loop;
    }

    static Connection open(Channel channel, NetworkLoop loop, Function<Connection, Listener> listeners) {
        Connection connection = new Connection(channel, loop);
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
    public void send(byte[] message) {
        Frames.checkSize(message.length, MAX_MESSAGE_BYTES);
        if (!channel.isActive()) {
            return;
        }
        if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            abort("the other end has stopped reading");
        } else {
            channel.writeAndFlush(Frames.of(channel, message));
        }
    }

    /** False from when 1 MiB is unsent until half of that has gone, and once closed. */
    public boolean isWritable() {
        return channel.isWritable();
    }

    public boolean isOpen() {
        return channel.isActive();
    }

    /** Runs the task on the loop once the connection has closed. */
    public void whenClosed(Runnable task) {
        channel.closeFuture().addListener(_ -> task.run());
    }

    /** Stops or resumes reading, which pushes back on the other end. Messages already read still arrive. */
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    public NetworkLoop loop() {
        return loop;
    }

    /** Whether the other end showed a node's certificate. */
    public boolean isWithNode() {
        return Tls.subjectOf(channel).isPresent();
    }

    public String remoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }

    /** Closes, after sending as much of what is queued as the socket takes. */
    @SuppressWarnings("FutureReturnValueIgnored") // the listener hears of the close
    public void close() {
        closeReason.compareAndSet(CLOSED_BY_OTHER_END, "closed by this end");
        channel.close();
    }

    private void abort(String reason) {
        closeReason.compareAndSet(CLOSED_BY_OTHER_END, reason);
        Sockets.close(channel);
    }

    private final class Inbound extends SimpleChannelInboundHandler<ByteBuf> {
        private final Listener listener;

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
            abort(
                    cause instanceof TooLongFrameException
                            ? "a frame is over the limit of " + MAX_MESSAGE_BYTES + " bytes"
                            : Sockets.describe(cause));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            NetworkLoop.runGuarded(() -> listener.onClosed(String.valueOf(closeReason.get())));
        }
    }
}
