package org.shortfall.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Clock;
import org.shortfall.model.Spacing;
import org.shortfall.transport.bundle.Bundle;
import org.shortfall.transport.bundle.LaneOutput;
import org.shortfall.transport.bundle.Outgoing;
import org.shortfall.transport.bundle.Shape;

/** Gives a {@link Bundle} its sockets and its clock, for the length of one session. */
final class SocketBundle {
    /** The dialing end closes a replaced socket once it has the new one; this is for when that close is lost. */
    private static final long RETIREMENT_NS = 2_000_000_000;

    /** Keeps a burst on many lanes from holding the loop for long. */
    private static final int READS_PER_TURN = 2;

    private static final long SHORT_ROUND_TRIP_NS = 15_000_000;
    private static final long MAX_HOLD_NS = 1_500_000;
    private static final long ORIGIN_NS = System.nanoTime();

    interface Owner {
        /** A bundle that refused a message has room again. */
        void onRoom();

        void onLaneClosed();

        void onMalformedFrame(String problem);
    }

    private final Bundle bundle;
    private final NetworkLoop loop;
    private final Owner owner;
    private final @Nullable Channel[] channels;
    private final Spacing spacing;
    private boolean refused;
    private boolean pollQueued;
    private boolean closed;
    private @Nullable Future<?> timer;
    private long timerNs = Bundle.NEVER;
    private long heardNs;

    SocketBundle(Shape shape, NetworkLoop loop, Consumer<byte[]> sink, Owner owner) {
        this.bundle = new Bundle(shape, sink);
        this.loop = loop;
        this.owner = owner;
        spacing = new Spacing(Clock.SYSTEM, loop::after, this::pollAndHold);
        channels = new Channel[shape.lanes()];
    }

    static long nowNs() {
        return System.nanoTime() - ORIGIN_NS;
    }

    boolean send(Outgoing message) {
        boolean taken = bundle.offer(message);
        refused |= !taken;
        pollSoon();
        return taken;
    }

    void attach(int lane, Channel channel, boolean dialed) {
        configure(channel);
        Channel replaced = channels[lane];
        channels[lane] = channel;
        if (replaced != null) {
            var _ = loop.schedule(() -> Sockets.close(replaced), dialed ? 0 : RETIREMENT_NS);
        }
        Socket socket = new Socket(lane, channel);
        channel.pipeline().addLast(socket);
        heardNs = nowNs();
        bundle.open(lane, socket, heardNs);
        pollSoon();
    }

    boolean hasLanes() {
        return Arrays.stream(channels).anyMatch(Objects::nonNull);
    }

    boolean hasBacklog() {
        return bundle.hasBacklog();
    }

    long confirmedSegments() {
        return bundle.confirmedSegments();
    }

    long heardNs() {
        return heardNs;
    }

    long roundTripNs() {
        return bundle.roundTripNs();
    }

    long leastRoundTripNs() {
        return bundle.leastRoundTripNs();
    }

    int packetBytes() {
        return bundle.packetBytes();
    }

    long stalledNs(int lane) {
        return bundle.stalledNs(lane, nowNs());
    }

    void probe() {
        if (bundle.probe(nowNs())) {
            poll();
        }
    }

    void close() {
        closed = true;
        for (int lane = 0; lane < channels.length; lane++) {
            Channel channel = channels[lane];
            channels[lane] = null;
            if (channel != null) {
                Sockets.close(channel);
            }
        }
    }

    private static void configure(Channel channel) {
        // Close with a reset, or the kernel would deliver what is unsent long after a partition.
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 64 << 10));
        channel.config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(READS_PER_TURN);
    }

    /** One poll serves all the sends and reads of a turn of the loop. */
    private void pollSoon() {
        if (!pollQueued) {
            pollQueued = true;
            loop.execute(() -> {
                pollQueued = false;
                spacing.request();
            });
        }
    }

    /**
     * Polls, and returns how long to hold the next poll back. On a long link a short hold adds little to the delay, and
     * saves most of the packets by combining sends.
     */
    private long pollAndHold() {
        poll();
        return Math.min(MAX_HOLD_NS, Math.max(0, roundTripNs() - SHORT_ROUND_TRIP_NS) / 8);
    }

    private void poll() {
        if (closed) {
            return;
        }
        long dueNs = bundle.poll(nowNs());
        // A timer that has nothing left to do would still wake the thread.
        if (dueNs != timerNs) {
            setTimer(dueNs);
        }
        if (refused && bundle.isHalfEmpty()) {
            refused = false;
            owner.onRoom();
        }
    }

    private void setTimer(long dueNs) {
        if (timer != null) {
            timer.cancel(false);
        }
        timerNs = dueNs;
        timer = dueNs == Bundle.NEVER
                ? null
                : loop.schedule(
                        () -> {
                            timer = null;
                            timerNs = Bundle.NEVER;
                            poll();
                        },
                        dueNs - nowNs());
    }

    private final class Socket extends SimpleChannelInboundHandler<ByteBuf> implements LaneOutput {
        private final int lane;
        private final Channel channel;

        Socket(int lane, Channel channel) {
            this.lane = lane;
            this.channel = channel;
        }

        @Override
        public void write(int length, Consumer<ByteBuf> content) {
            ByteBuf frame = Frames.start(channel, length);
            content.accept(frame);
            var _ = channel.write(frame); // a failed write closes the channel
        }

        @Override
        public void flush() {
            channel.flush();
        }

        @Override
        public int packetBytes() {
            return Sockets.packetBytes(channel);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            if (!channel.equals(channels[lane])) {
                return;
            }
            heardNs = nowNs();
            try {
                bundle.receive(lane, frame, heardNs);
            } catch (RuntimeException e) {
                owner.onMalformedFrame(Sockets.describe(e));
            }
            pollSoon();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Sockets.close(channel);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (channel.equals(channels[lane])) {
                channels[lane] = null;
                bundle.close(lane);
                pollSoon();
                owner.onLaneClosed();
            }
        }
    }
}
