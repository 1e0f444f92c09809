package org.shortfall.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.shortfall.client.Ack;
import org.shortfall.model.Outcome;
import org.shortfall.model.Token;
import org.shortfall.protocol.ByteWriter;

/** Answers a call's inputs, each with its outcome. Most rows' answers are the same few bytes, which are copied. */
final class AckReplies {
    private static final Map<Outcome, byte[]> WITHOUT_REASON = new EnumMap<>(Outcome.class);
    private static final int USUAL_ROW_BYTES = 20;
    private static final int USUAL_OTHER_BYTES = 128;

    static {
        for (Outcome outcome : Outcome.values()) {
            WITHOUT_REASON.put(outcome, Json.encode(Json.object("status", outcome)));
        }
    }

    private AckReplies() {}

    /** It is called on the client's thread, so the body is left for another to make. */
    static HttpReply of(List<Ack> acks, Token token) {
        int refused = firstRefused(acks);
        HttpResponseStatus status = refused < 0 ? HttpResponseStatus.OK : HttpResponseStatus.UNPROCESSABLE_ENTITY;
        return new HttpReply.Whole(status, HttpHeaderValues.APPLICATION_JSON, () -> encode(acks, refused, token));
    }

    static Token tokenOf(List<Ack> acks, Token empty) {
        Token token = empty;
        for (Ack ack : acks) {
            token = token.merge(ack.token());
        }
        return token;
    }

    private static byte[] encode(List<Ack> acks, int refused, Token token) {
        ByteWriter out = new ByteWriter(USUAL_OTHER_BYTES + USUAL_ROW_BYTES * acks.size()).u8('{');
        if (refused >= 0) {
            put(
                    out,
                    "\"error\":",
                    Json.encode(
                            "row " + (refused + 1) + ": " + acks.get(refused).reason()));
            put(out, ",\"row\":", Json.encode(refused + 1)).u8(',');
        }
        put(out, "\"results\":[".getBytes(UTF_8));

        for (int row = 0; row < acks.size(); row++) {
            Ack ack = acks.get(row);

            put(row == 0 ? out : out.u8(','), result(ack));
        }
        return put(out, "],\"token\":", Json.encode(token)).u8('}').toArray();
    }

    private static int firstRefused(List<Ack> acks) {
        for (int row = 0; row < acks.size(); row++) {
            if (acks.get(row).outcome() == Outcome.REFUSED) {
                return row;
            }
        }
        return -1;
    }

    private static byte[] result(Ack ack) {
        return ack.reason().isEmpty()
                ? Objects.requireNonNull(WITHOUT_REASON.get(ack.outcome()))
                : Json.encode(Json.object("status", ack.outcome()).with("reason", ack.reason()));
    }

    private static ByteWriter put(ByteWriter out, String before, byte[] json) {
        return put(put(out, before.getBytes(UTF_8)), json);
    }

    private static ByteWriter put(ByteWriter out, byte[] json) {
        return out.raw(json, 0, json.length);
    }
}
