package org.shortfall.gateway;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.shortfall.client.StreamEvent;
import org.shortfall.client.StreamListener;
import org.shortfall.transport.Sockets;

/** Passes the stream to one connection, on a thread of its own. One that falls behind is cut off, and can resume. */
final class Subscriber implements StreamListener {
    static final long MAX_LAG_MS = 5_000;

    /** More than the epochs and heartbeats of the longest lag, for ten shards. */
    private static final int MAX_QUEUED_EVENTS = 16_384;

    private record Queued(StreamEvent event, long atNs) {}

    private final BlockingQueue<Queued> queue = new ArrayBlockingQueue<>(MAX_QUEUED_EVENTS);
    private final Call call;
    private final Channel channel;
    private final EventEncoder encoder;
    private final Metrics metrics;
    private volatile boolean overflowed;

    Subscriber(Call call, Channel channel, EventId from, Metrics metrics) {
        this.call = call;
        this.channel = channel;
        this.metrics = metrics;
        encoder = new EventEncoder(from);
    }

    @Override
    public void onEvent(StreamEvent event) {
        // Nothing may follow a dropped event.
        if (!overflowed && !queue.offer(new Queued(event, System.nanoTime()))) {
            overflowed = true;
        }
    }

    /** Returns once the stream has ended. */
    void run() throws InterruptedException {
        try {
            while (channel.isActive()) {
                sendNext();
            }
        } catch (HttpFailure failure) {
            byte[] farewell = EventEncoder.error(String.valueOf(failure.getMessage()));
            var _ = channel.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(farewell)))
                    .await(1, TimeUnit.SECONDS);
        } finally {
            Sockets.close(channel);
        }
    }

    private void sendNext() throws InterruptedException {
        Queued next = queue.poll(1, TimeUnit.SECONDS);
        call.requireAccess();
        if (next == null) {
            return;
        }
        long waitedMs = Reply.msSince(next.atNs);
        byte[] events = encoder.encode(next.event, waitedMs);
        ChannelFuture written = channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(events)));
        if (!written.await(MAX_LAG_MS - waitedMs, TimeUnit.MILLISECONDS) || overflowed) {
            metrics.subscriberCutOff();
            throw HttpFailure.busy("this subscriber fell behind: resume with Last-Event-ID");
        }
    }
}
