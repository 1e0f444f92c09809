package org.shortfall.gateway;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Role;

/**
 * One method and path.
 *
 * @param segments the path's, with {@code {name}} for one that is a parameter
 * @param role null if the call needs no token
 * @param parameters the query parameters that it takes
 * @param quick whether it never blocks, so that a short call runs on the connection's own thread; others get a virtual one
 */
record HttpRoute(
        HttpMethod method,
        List<String> segments,
        @Nullable Role role,
        Set<String> parameters,
        boolean quick,
        Endpoint endpoint) {
    @FunctionalInterface
    interface Endpoint {
        /** May throw, or fail the future: see {@link HttpFailure#of}. */
        CompletableFuture<HttpReply> answer(HttpCall call);
    }

    static HttpRoute open(String path, Endpoint endpoint) {
        return new HttpRoute(HttpMethod.GET, split(path), null, Set.of(), false, endpoint);
    }

    /** A read, which also takes {@code after} and {@code stale}. */
    static HttpRoute get(String path, Endpoint endpoint, String... parameters) {
        return read(HttpMethod.GET, path, endpoint, parameters);
    }

    static HttpRoute read(HttpMethod method, String path, Endpoint endpoint, String... parameters) {
        Set<String> all = new TreeSet<>(List.of(parameters));
        all.addAll(List.of("after", "stale"));
        return new HttpRoute(method, split(path), Role.READ, all, false, endpoint);
    }

    static HttpRoute post(String path, Role role, Endpoint endpoint) {
        return new HttpRoute(HttpMethod.POST, split(path), role, Set.of("after"), false, endpoint);
    }

    static List<String> split(String path) {
        return List.of(path.split("/", -1));
    }

    HttpRoute onConnectionThread() {
        return new HttpRoute(method, segments, role, parameters, true, endpoint);
    }

    String path() {
        return String.join("/", segments);
    }

    boolean matches(List<String> path) {
        if (path.size() != segments.size()) {
            return false;
        }
        for (int i = 0; i < path.size(); i++) {
            if (!segments.get(i).equals(path.get(i)) && !segments.get(i).startsWith("{")) {
                return false;
            }
        }
        return true;
    }
}
