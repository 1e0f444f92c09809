package org.shortfall.harness.wan;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import org.shortfall.transport.NetworkLoop;
import org.shortfall.transport.Sockets;

/**
 * One direction of one connection: what it reads, and then its end, reach the sink late and in order. During a cut it
 * holds them, as the sender's TCP would until the link is back.
 */
final class Pipe extends ChannelInboundHandlerAdapter {
    private static final int MAX_HELD_BYTES = 16 << 20;
    private static final long CUT_POLL_NS = 5_000_000;

    /** Empty bytes stand for the end of the stream. */
    private record Chunk(ByteBuf bytes, long dueNs) {}

    private final Channel source;
    private final Channel sink;
    private final Direction direction;
    private final NetworkLoop loop;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private int heldBytes;

    private Pipe(Channel source, Channel sink, Direction direction, NetworkLoop loop) {
        this.source = source;
        this.sink = sink;
        this.direction = direction;
        this.loop = loop;
    }

    static void lay(Channel source, Channel sink, Direction direction, NetworkLoop loop) {
        Pipe pipe = new Pipe(source, sink, direction, loop);
        source.pipeline().addLast(pipe);
        source.config().setAutoRead(true);
        source.closeFuture().addListener(_ -> pipe.hold(Unpooled.EMPTY_BUFFER));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        hold((ByteBuf) message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Sockets.close(source);
    }

    private void hold(ByteBuf bytes) {
        long delayNs = direction.drawDelayNs();
        chunks.add(new Chunk(bytes, System.nanoTime() + delayNs));
        addHeld(bytes.readableBytes());
        if (chunks.size() == 1) {
            releaseAfter(delayNs);
        }
    }

    private void release() {
        if (direction.isCut() && (source.isOpen() || sink.isOpen())) {
            releaseAfter(CUT_POLL_NS);
            return;
        }
        long nowNs = System.nanoTime();
        while (!chunks.isEmpty() && chunks.getFirst().dueNs() <= nowNs) {
            deliver(chunks.removeFirst().bytes());
        }
        sink.flush();
        if (!chunks.isEmpty()) {
            releaseAfter(chunks.getFirst().dueNs() - System.nanoTime());
        }
    }

    private void deliver(ByteBuf bytes) {
        int length = bytes.readableBytes();
        direction.count(length);
        sink.write(bytes).addListener(length == 0 ? ChannelFutureListener.CLOSE : _ -> addHeld(-length));
    }

    private void addHeld(int bytes) {
        heldBytes += bytes;
        source.config().setAutoRead(heldBytes < MAX_HELD_BYTES);
    }

    private void releaseAfter(long delayNs) {
        var _ = loop.schedule(this::release, delayNs);
    }
}
