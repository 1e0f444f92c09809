package org.shortfall.gateway;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;

/** Turns replies into Netty's messages. */
final class Responses {
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
    private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");
    private static final AsciiString PROXY_BUFFERING = AsciiString.cached("x-accel-buffering");

    /** Only this node's files and calls; and the browser refuses to turn any string into markup or script. */
    private static final String PAGE_POLICY = "default-src 'self'; base-uri 'none'; form-action 'none';"
            + " frame-ancestors 'none'; object-src 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

    private Responses() {}

    static HttpResponse of(HttpReply reply, boolean mayChunk) {
        HttpResponse response = switch (reply) {
            case HttpReply.Whole whole -> whole(whole);
            case HttpReply.Chunked chunked -> headOf(chunked, mayChunk);
        };
        // A cached answer would be silently stale.
        response.headers()
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .add(CONTENT_TYPE_OPTIONS, NO_SNIFF);
        return response;
    }

    private static HttpResponse whole(HttpReply.Whole reply) {
        byte[] body = reply.body().get();
        HttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, reply.status(), Unpooled.wrappedBuffer(body));
        HttpHeaders headers = response.headers()
                .add(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
                .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        reply.headers().forEach(headers::add);
        if (reply.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        if (!HttpHeaderValues.APPLICATION_JSON.contentEquals(reply.contentType())) {
            headers.add(HttpHeaderNames.CONTENT_SECURITY_POLICY, PAGE_POLICY);
        }
        return response;
    }

    private static HttpResponse headOf(HttpReply.Chunked reply, boolean mayChunk) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers().add(HttpHeaderNames.CONTENT_TYPE, reply.contentType());
        // nginx may otherwise hold events back until its buffer is full.
        head.headers().add(PROXY_BUFFERING, "no");
        HttpUtil.setTransferEncodingChunked(head, mayChunk);
        return head;
    }
}
