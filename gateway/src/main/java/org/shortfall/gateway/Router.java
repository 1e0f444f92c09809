package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.shortfall.client.Revocations;
import org.shortfall.cluster.Access;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Role;
import org.shortfall.model.Token;

/**
 * Turns a request's head into a call, or refuses it before any of its body is kept.
 *
 * @param hasOneHost true of a cluster without TLS. In any other, an HTTP caller can't prove that it is on the node's host
 */
record Router(
        List<HttpRoute> routes,
        Access access,
        boolean hasOneHost,
        Revocations revocations,
        Supplier<OptionalLong> agreedNs,
        Token emptyToken) {
    private static final String BEARER = "Bearer ";
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?#]*/?");

    HttpCall admit(HttpRequest head, HttpCaller caller, BodyRoom.Share room) {
        // No limit on their number: dropping one `after` would break ordering. The line's length bounds them.
        QueryStringDecoder uri =
                new QueryStringDecoder(originForm(head.uri()), StandardCharsets.UTF_8, true, Integer.MAX_VALUE);
        List<String> path = HttpRoute.split(uri.rawPath());
        HttpRoute route = find(head, path);
        Role needed = route.role();
        boolean showsOnlyNodes =
                route.path().equals(OperationsEndpoints.METRICS) || route.path().equals(OperationsEndpoints.STATUS);
        Bearer bearer = needed == null
                ? null
                : new Bearer(bearerToken(head), needed, showsOnlyNodes, hasOneHost, access, revocations);
        HttpCall call = new HttpCall(
                route,
                caller,
                room,
                head.headers(),
                uri.rawPath().indexOf('%') < 0 ? path : decode(path),
                parametersOf(uri),
                bearer,
                agreedNs,
                emptyToken);
        if (bearer != null) {
            var _ = bearer.requireRole();
        }
        for (String name : call.parameterNames()) {
            if (route.role() != null && !route.parameters().contains(name)) {
                throw new InvalidInputException("this call takes no parameter '" + name + "'; it takes "
                        + String.join(", ", route.parameters()));
            }
        }
        return call;
    }

    static HttpFailure noSuchPath() {
        return new HttpFailure(HttpResponseStatus.NOT_FOUND, "there is no such path; /openapi.yaml lists them");
    }

    private HttpRoute find(HttpRequest head, List<String> path) {
        // Netty leaves out the body of a reply to HEAD.
        HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
        for (HttpRoute route : routes) {
            if (route.matches(path) && route.method().equals(method)) {
                return route;
            }
        }
        List<HttpRoute> others =
                routes.stream().filter(route -> route.matches(path)).toList();
        if (others.isEmpty()) {
            throw noSuchPath();
        }
        String allowed = others.stream()
                .map(route -> route.method().equals(HttpMethod.GET)
                        ? "GET, HEAD"
                        : route.method().name())
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
        throw HttpFailure.wrongMethod(others.getFirst().path(), head.method(), allowed);
    }

    /** A request that was meant for a proxy starts with a scheme and a host, which RFC 9112 has every server accept. */
    private static String originForm(String target) {
        return target.startsWith("/") ? target : SCHEME_AND_HOST.matcher(target).replaceFirst("/");
    }

    private static String bearerToken(HttpRequest head) {
        String header = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw new HttpFailure(
                    HttpResponseStatus.UNAUTHORIZED, "the call needs the header Authorization: Bearer TOKEN");
        }
        return header.substring(BEARER.length()).strip();
    }

    /** Each segment apart, so that a name may hold an encoded slash. */
    private static List<String> decode(List<String> path) {
        return wellFormed(() -> path.stream()
                .map(segment -> segment.indexOf('%') < 0 ? segment : new QueryStringDecoder(segment).path())
                .toList());
    }

    private static Map<String, List<String>> parametersOf(QueryStringDecoder uri) {
        return wellFormed(uri::parameters);
    }

    private static <T> T wellFormed(Supplier<T> decoded) {
        try {
            return decoded.get();
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("the URL is malformed: " + e.getMessage());
        }
    }
}
