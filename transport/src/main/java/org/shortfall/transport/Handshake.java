package org.shortfall.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import java.net.ProtocolException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Waits for a new socket's {@link Hello}, then makes way for the handler that the socket's owner adds. */
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int TIMEOUT_S = 10;

    interface Greeted {
        /** Takes the socket over, or throws to turn it away. */
        void accept(Hello hello) throws ProtocolException;
    }

    private final Greeted greeted;
    private final Consumer<String> failed;
    private final Future<?> timeout;
    private boolean ended;

    private Handshake(Channel channel, Greeted greeted, Consumer<String> failed) {
        this.greeted = greeted;
        this.failed = failed;
        timeout = channel.eventLoop()
                .schedule(() -> fail(channel, "no greeting in " + TIMEOUT_S + " s"), TIMEOUT_S, TimeUnit.SECONDS);
    }

    static void await(Channel channel, Greeted greeted, Consumer<String> failed) {
        Frames.decodeOn(channel);
        channel.pipeline().addLast(new Handshake(channel, greeted, failed));
    }

    static void greet(Channel channel, Hello hello) {
        channel.writeAndFlush(Frames.of(channel, hello.encode())).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        if (ended) {
            return;
        }
        try {
            greeted.accept(Hello.decode(frame));
            end();
            context.pipeline().remove(this);
        } catch (ProtocolException e) {
            refuse(context.channel(), Sockets.describe(e));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof TooLongFrameException) {
            refuse(context.channel(), "the other end speaks another protocol, or only one end uses TLS");
        } else {
            fail(context.channel(), Sockets.describe(cause));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(context.channel(), "closed before its greeting");
    }

    private void refuse(Channel channel, String reason) {
        if (end()) {
            failed.accept(reason);
            channel.writeAndFlush(Frames.of(channel, Hello.refusal(reason))).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void fail(Channel channel, String reason) {
        if (end()) {
            failed.accept(reason);
        }
        Sockets.close(channel);
    }

    private boolean end() {
        boolean first = !ended;
        ended = true;
        timeout.cancel(false);
        return first;
    }
}
