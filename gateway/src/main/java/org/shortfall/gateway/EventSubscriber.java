package org.shortfall.gateway;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.shortfall.client.StreamEvent;
import org.shortfall.client.StreamListener;
import org.shortfall.transport.Sockets;

/** Passes the stream to one connection, on a thread of its own. One that falls behind is cut off, and can resume. A list can't be resumed part of the way through, so it may take as long as it keeps moving. */
final class EventSubscriber implements StreamListener {
    static final long MAX_LAG_MS = 5_000;

    /** A socket takes no more until a third of its buffer is free, which on a slow link is many seconds. */
    private static final long MAX_PAUSE_IN_LIST_NS = TimeUnit.SECONDS.toNanos(30);

    /** More than the epochs and heartbeats of the longest lag, for ten shards. */
    private static final int MAX_QUEUED_EVENTS = 16_384;

    private record Queued(SharedEvents.Held held, long atNs) {}

    private final BlockingQueue<Queued> queue = new LinkedBlockingQueue<>(MAX_QUEUED_EVENTS);
    private final HttpCall call;
    private final Channel channel;
    private final EventEncoder encoder;
    private final Metrics metrics;
    private final ChunkedOutput out;
    private final SharedEvents events;
    private final Runnable evict = this::evict;

    /** What has queued behind a list is not late until this is long past. */
    private long listSentNs = System.nanoTime();

    private volatile boolean overflowed;
    private volatile boolean evicted;

    EventSubscriber(HttpCall call, Channel channel, EventId from, SharedEvents events, Metrics metrics) {
        this.events = events;
        this.call = call;
        this.channel = channel;
        this.metrics = metrics;
        out = new ChunkedOutput(channel, call::requireAccess);
        encoder = new EventEncoder(from, out);
    }

    @Override
    public synchronized void onEvent(StreamEvent event) {
        // Nothing may follow a dropped event.
        SharedEvents.Held held = overflowed || queue.remainingCapacity() == 0
                ? null
                : events.hold(event, call.holder().scope(), evict);
        if (held == null) {
            overflowed = true;
        } else {
            queue.add(new Queued(held, System.nanoTime()));
        }
    }

    /** Gives back what is still queued, and takes no more. */
    synchronized void dropQueue() {
        overflowed = true;
        for (Queued next = queue.poll(); next != null; next = queue.poll()) {
            next.held.release().run();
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
        } catch (IOException | UncheckedIOException e) {
            // Half an event may have gone, and any more text would complete it. The subscriber drops it at the close.
            if (channel.isActive() && !evicted) {
                metrics.subscriberCutOff();
            }
        } finally {
            if (evicted) {
                metrics.subscriberCutOff();
            }
            Sockets.close(channel);
        }
    }

    private void sendNext() throws InterruptedException, IOException {
        Queued next = queue.poll(overflowed ? 0 : 1, TimeUnit.SECONDS);
        try {
            call.requireAccess();
            if (next == null ? overflowed : System.nanoTime() - deadlineNs(next) >= 0) {
                metrics.subscriberCutOff();
                throw HttpFailure.busy("this subscriber fell behind: resume with Last-Event-ID");
            }
            if (next != null) {
                send(next);
            }
        } finally {
            if (next != null) {
                next.held.release().run();
            }
        }
    }

    private void send(Queued next) throws IOException {
        SharedEvents.Held held = next.held;
        boolean isList = held.event() instanceof StreamEvent.Listed;
        long piecesBefore = out.piecesSent();
        out.setDeadline(isList ? () -> System.nanoTime() + MAX_PAUSE_IN_LIST_NS : () -> deadlineNs(next));
        try {
            encoder.encode(held.event(), held.texts(), () -> HttpReply.msSince(held.agedAtNs()));
            out.send();
        } catch (HttpFailure refusal) {
            // Once part of an event has gone, no error can follow, as that would complete it.
            throw out.piecesSent() > piecesBefore ? new UncheckedIOException(new IOException(refusal)) : refusal;
        }
        if (isList) {
            listSentNs = System.nanoTime();
        }
    }

    private long deadlineNs(Queued event) {
        return event.atNs + Math.max(0, listSentNs - event.atNs) + TimeUnit.MILLISECONDS.toNanos(MAX_LAG_MS);
    }

    private void evict() {
        evicted = true;
        Sockets.close(channel);
    }
}
