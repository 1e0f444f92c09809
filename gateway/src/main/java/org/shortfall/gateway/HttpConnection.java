package org.shortfall.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.transport.SendBudget;
import org.shortfall.transport.Sockets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers a connection's requests one at a time, and stops reading while another waits. Confined to its thread. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** For the peer to send a whole request, or to take a whole reply. */
    private static final long PATIENCE_S = 60;

    /** A socket takes a reply of this size at once. */
    private static final int SHORT_REPLY_BYTES = 16 << 10;

    private enum Phase {
        READING,
        WORKING,
        WRITING
    }

    private final Channel channel;
    private final Router router;
    private final BodyRoom bodyRoom;
    private final SendBudget budget;
    private final Metrics metrics;
    private final Pauses pauses;
    private final ArrayDeque<HttpObject> waiting = new ArrayDeque<>();
    private final long openedNs = System.nanoTime();
    private boolean isUsed;
    private Phase phase = Phase.READING;
    private long phaseSinceNs = System.nanoTime();
    private @Nullable Exchange exchange;
    private HttpMethod method = HttpMethod.GET;
    private boolean mayChunk;
    private boolean keepAlive;
    private boolean draining;

    HttpConnection(
            Channel channel, Router router, BodyRoom bodyRoom, SendBudget budget, Metrics metrics, Pauses pauses) {
        this.channel = channel;
        this.router = router;
        this.bodyRoom = bodyRoom;
        this.budget = budget;
        this.metrics = metrics;
        this.pauses = pauses;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        var watch = channel.eventLoop()
                .scheduleWithFixedDelay(this::closeIfStuck, PATIENCE_S, PATIENCE_S / 6, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> watch.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        waiting.add((HttpObject) message);
        drain();
    }

    /** A caller that has timed out looks the same as one that has only stopped sending, so only a read goes on. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            keepAlive = false;
            boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
            if (phase == Phase.READING || !isRead) {
                Sockets.close(channel);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        waiting.forEach(ReferenceCountUtil::release);
        waiting.clear();
        if (exchange != null) {
            exchange.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("Lost the HTTP connection from {}: {}", channel.remoteAddress(), cause.toString());
        } else {
            LOG.error("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
        }
        Sockets.close(channel);
    }

    private void drain() {
        if (draining) {
            return;
        }
        draining = true;
        while (phase == Phase.READING && !waiting.isEmpty()) {
            HttpObject next = waiting.remove();
            try {
                take(next);
            } finally {
                ReferenceCountUtil.release(next);
            }
        }
        draining = false;
        channel.config().setAutoRead(waiting.isEmpty());
    }

    private void take(HttpObject message) {
        if (message.decoderResult().isFailure()) {
            keepAlive = false;
            String cause = "the request is not valid HTTP: "
                    + message.decoderResult().cause().getMessage();
            send(new HttpFailure(HttpResponseStatus.BAD_REQUEST, cause).reply());
        } else if (message instanceof HttpRequest head) {
            begin(head);
        } else if (message instanceof HttpContent piece && exchange != null) {
            exchange.append(piece.content());
            if (piece instanceof LastHttpContent) {
                answer(exchange);
            }
        }
    }

    private void begin(HttpRequest head) {
        enter(Phase.READING);
        method = head.method();
        mayChunk = head.protocolVersion().equals(HttpVersion.HTTP_1_1);
        keepAlive = mayChunk && HttpUtil.isKeepAlive(head);
        long arrivedNs = pauses.earliestArrivalNs(phaseSinceNs);
        // A connection is opened for its first request, which a proxy may have held up since. A pool's lie idle between
        // later ones.
        long sinceNs = isUsed || arrivedNs - openedNs < 0 ? arrivedNs : openedNs;
        isUsed = true;
        Exchange begun =
                new Exchange(head, new HttpCaller(channel, sinceNs, arrivedNs, phaseSinceNs), router, bodyRoom);
        exchange = begun;
        if (!HttpUtil.is100ContinueExpected(head)) {
            return;
        }
        if (begun.isRefused()) {
            keepAlive = false;
            answer(begun);
        } else {
            var _ = channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    /** The body's room stays taken until the work is done, even if the caller leaves. */
    private void answer(Exchange complete) {
        exchange = null;
        enter(Phase.WORKING);
        complete.answer(channel.eventLoop(), reply -> {
            complete.release();
            if (channel.eventLoop().inEventLoop()) {
                send(reply);
            } else {
                channel.eventLoop().execute(() -> send(reply));
            }
        });
    }

    private void send(HttpReply reply) {
        HttpResponse response = Responses.of(reply, mayChunk);
        int sizeBytes = response instanceof HttpContent whole ? whole.content().readableBytes() : 0;
        boolean isLong = sizeBytes > SHORT_REPLY_BYTES;
        SendBudget.Lease lease = isLong ? budget.lease(sizeBytes, () -> Sockets.close(channel)) : null;
        if (isLong && lease == null) {
            send(HttpFailure.busy("this node has too many long replies waiting for their readers")
                    .reply());
            return;
        }
        HttpUtil.setKeepAlive(response, keepAlive && reply instanceof HttpReply.Whole);
        metrics.responded(response.status());
        if (reply instanceof HttpReply.Chunked chunked) {
            ChannelFuture written = channel.writeAndFlush(response);
            if (method.equals(HttpMethod.HEAD)) {
                // The body's writer still runs, to give back what it holds, and finds the connection closed.
                written.addListener(ChannelFutureListener.CLOSE)
                        .addListener(_ -> chunked.start().accept(channel));
            } else {
                chunked.start().accept(channel);
            }
            return;
        }
        enter(Phase.WRITING);
        channel.writeAndFlush(response).addListener(written -> {
            if (lease != null) {
                lease.end();
            }
            if (written.isSuccess() && keepAlive) {
                enter(Phase.READING);
                drain();
            } else {
                var _ = channel.close();
            }
        });
    }

    private void enter(Phase next) {
        phase = next;
        phaseSinceNs = System.nanoTime();
    }

    private void closeIfStuck() {
        if (phase != Phase.WORKING && System.nanoTime() - phaseSinceNs > TimeUnit.SECONDS.toNanos(PATIENCE_S)) {
            Sockets.close(channel);
        }
    }
}
