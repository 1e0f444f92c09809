package org.shortfall.gateway;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.shortfall.transport.Sockets;

/** Replies that are encoded only as fast as they are read, since every position of a firm makes a gigabyte of JSON. */
final class LongReplies {
    /** Each keeps what it is made from until it ends. */
    static final int MOST_AT_ONCE = 2;

    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private final Semaphore room = new Semaphore(MOST_AT_ONCE);

    HttpReply of(Object value, Runnable requireAccess) {
        if (!room.tryAcquire()) {
            throw HttpFailure.busy("this node is already sending " + MOST_AT_ONCE + " long exports");
        }
        return new HttpReply.Chunked(
                HttpHeaderValues.APPLICATION_JSON,
                channel -> Gateway.WORKERS.execute(() -> send(value, channel, requireAccess)));
    }

    private void send(Object value, Channel channel, Runnable requireAccess) {
        ChunkedOutput out = new ChunkedOutput(channel, requireAccess);
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        out.setDeadline(() -> deadlineNs);
        try {
            Json.MAPPER.writeValue(out, value);
            out.send();
            var _ = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).awaitUninterruptibly(PATIENCE.toMillis());
        } catch (IOException | UncheckedIOException | HttpFailure _) {
            // With no last chunk, the caller knows that the reply is cut short.
        } finally {
            room.release();
            Sockets.close(channel);
        }
    }
}
