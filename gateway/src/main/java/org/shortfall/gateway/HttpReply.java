package org.shortfall.gateway;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.shortfall.client.Seen;

/** What a call is answered with. */
sealed interface HttpReply {
    /** The body is made just before it is sent. */
    record Whole(
            HttpResponseStatus status, CharSequence contentType, Supplier<byte[]> body, Map<String, String> headers)
            implements HttpReply {
        Whole(HttpResponseStatus status, CharSequence contentType, Supplier<byte[]> body) {
            this(status, contentType, body, Map.of());
        }
    }

    /** Takes over the connection once the head is sent, and closes it in the end. */
    record Chunked(CharSequence contentType, Consumer<Channel> start) implements HttpReply {}

    static HttpReply json(HttpResponseStatus status, Object value) {
        return new Whole(status, HttpHeaderValues.APPLICATION_JSON, () -> Json.encode(value));
    }

    static HttpReply ok(Object value) {
        return json(HttpResponseStatus.OK, value);
    }

    /** Every reply to a read is made here, so each has its envelope, and ages that count the time taken to encode it. */
    static <T> HttpReply of(Seen<T> seen, Function<T, JsonObject> view) {
        return written(seen, aged -> JsonViews.enveloped(aged, view));
    }

    /** The same, for a view that writes its own envelope. */
    static <T> HttpReply written(Seen<T> seen, Function<Seen<T>, Object> view) {
        return new Whole(
                HttpResponseStatus.OK,
                HttpHeaderValues.APPLICATION_JSON,
                () -> seen.written(aged -> Json.encode(view.apply(aged))));
    }

    /** The same reply, with any work of making its body done. */
    default HttpReply encodedNow() {
        if (this instanceof Whole whole) {
            byte[] bytes = whole.body.get();
            return new Whole(whole.status, whole.contentType, () -> bytes, whole.headers);
        }
        return this;
    }

    static long msSince(long startNs) {
        return Math.ceilDiv(System.nanoTime() - startNs, TimeUnit.MILLISECONDS.toNanos(1));
    }
}
