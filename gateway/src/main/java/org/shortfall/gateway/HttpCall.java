package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpHeaders;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.model.Clock;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Moment;
import org.shortfall.model.Times;
import org.shortfall.model.Token;

/** One admitted request. */
final class HttpCall {
    final HttpRoute route;
    final HttpCaller caller;
    final BodyRoom.Share room;

    private final HttpHeaders headers;
    private final List<String> path;
    private final Map<String, List<String>> parameters;
    private final @Nullable Bearer bearer;
    private final Supplier<OptionalLong> agreedNs;
    private final Token emptyToken;
    private final List<byte[]> body = new ArrayList<>(0);

    HttpCall(
            HttpRoute route,
            HttpCaller caller,
            BodyRoom.Share room,
            HttpHeaders headers,
            List<String> path,
            Map<String, List<String>> parameters,
            @Nullable Bearer bearer,
            Supplier<OptionalLong> agreedNs,
            Token emptyToken) {
        this.route = route;
        this.caller = caller;
        this.room = room;
        this.headers = headers;
        this.path = path;
        this.parameters = parameters;
        this.bearer = bearer;
        this.agreedNs = agreedNs;
        this.emptyToken = emptyToken;
    }

    void requireAccess() {
        if (bearer != null) {
            bearer.requireStillAllowed();
        }
    }

    /** Checks the token again, since the body may have taken a long time to come. */
    CompletableFuture<HttpReply> answer() {
        return bearer == null
                ? route.endpoint().answer(this)
                : bearer.whenAllowed(() -> route.endpoint().answer(this));
    }

    void append(byte[] piece) {
        body.add(piece);
    }

    /** Joins the pieces, and lets them go. */
    byte[] body() {
        if (body.size() != 1) {
            ByteBuffer whole = ByteBuffer.allocate(
                    body.stream().mapToInt(piece -> piece.length).sum());
            body.forEach(whole::put);
            body.clear();
            body.add(whole.array());
        }
        return body.getFirst();
    }

    @Nullable
    String header(String name) {
        return headers.get(name);
    }

    /** The segment of the path that the route has as {@code {name}}. */
    String named(String name) {
        return Limits.name(name, path.get(route.segments().indexOf("{" + name + "}")));
    }

    Set<String> parameterNames() {
        return parameters.keySet();
    }

    @Nullable
    String parameter(String name) {
        List<String> values = parameters.get(name);
        if (values != null && values.size() > 1) {
            throw new InvalidInputException("the parameter " + name + " is given twice");
        }
        return values == null ? null : values.getFirst();
    }

    private String required(String name) {
        String text = parameter(name);
        if (text == null) {
            throw new InvalidInputException("the call needs the parameter " + name);
        }
        return text;
    }

    long whole(String name, long most) {
        return Limits.whole(name, JsonRow.parseWhole(name, required(name)), 0, most);
    }

    int whole(String name, int otherwise, int most) {
        return parameter(name) == null ? otherwise : (int) whole(name, most);
    }

    /** The wall time that the cluster agrees on, if this node knows it. */
    OptionalLong agreedNs() {
        return agreedNs.get();
    }

    /** A node that is cut off still answers about the past, and the answer says which time it is of. */
    Moment moment(String name) {
        return Moment.parse(name, required(name), Times.toInstant(agreedNs().orElseGet(Clock.SYSTEM::wallNs)));
    }

    Moment momentOrNow(String name) {
        return parameter(name) == null ? Moment.NOW : moment(name);
    }

    /** Zero if it is not given. */
    BigDecimal share(String name) {
        String text = parameter(name);
        return Decimals.toBigDecimal(
                text == null ? 0 : Limits.decimal(name, Decimals.parse(name, text), 0, Limits.MAX_RATE));
    }

    /** Covers every {@code after}. */
    Token after() {
        Token merged = emptyToken;
        for (String text : parameters.getOrDefault("after", List.of())) {
            merged = merged.merge(Token.parse(text));
        }
        return merged;
    }

    /** For a shard that no token has seen, the node checks with the leader. */
    Consistency consistency() {
        String stale = parameter("stale");
        if (stale != null && !stale.equals("ok")) {
            throw new InvalidInputException("the parameter stale can only be ok");
        }
        Consistency ordered = Consistency.after(after());
        return stale == null ? ordered : ordered.orStale();
    }
}
